# `send` died at a trip on a pair that was listed meanwhile

**Found by** a model tester that read the change which makes quotes wait for the `protect` that ends a trip.

**How it showed.** A pair was listed while `send` ran, and another client's limit by value tripped there. `send` stopped with `IndexOutOfBoundsException`, after 22 of 200 orders.

**Cause.** That change looked up the quote asset of every pulled ladder's pair in the listing from `send`'s start.

**Fix.** A trip by value on an unknown pair counts for all of the account's limits.

**Cost.** That account's next quotes wait once for a repeated `protect`.

**Test.** `InFlightTest.aLimitByValueMayHaveTrippedOnAPairThatWasListedMeanwhile`, which fails without the fix.
