# `send` let a quote pass the `protect` that was to end a trip

**Found by** a model that read the code, and staged in a unit test by another.

**How it showed.** A quote does not wait for a `protect` that repeats the limit in force. If the limit had tripped and that `protect` was refused, the quote was rejected as `protection_tripped`.
The `protect` then got in at its retry, and no ladder stood until the next quote.

**Cause.** `send` took a limit to be in force after it had tripped.

**Fix.** Once it has heard of a trip, quotes wait for that limit's next `protect`.

**What is left.** A quote that leaves before the trip's report has come can still end as `protection_tripped`, as the manual says of any that is on its way. That answer is true, and no price stands.
Waiting for every repeat would cost each row a round trip.

**Test.** `InFlightTest.itDoesOnceThatLimitHasTripped`.
