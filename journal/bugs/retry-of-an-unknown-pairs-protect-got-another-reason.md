# The retry of a `protect` for an unknown pair got another reason

**Found by** a model tester, on real processes.

**How it showed.** A `protect` with bad terms was `unknown_pair`. Once the pair was listed, its retry got `off_lot` or `bad_time`.

**Cause.** The [rule for orders](retry-of-an-unknown-pairs-order-gets-another-reason.md) came after the branch for quotes and protects.

**Fix.** It follows both.

**Test.** `OnceTest.thatRejectionAlsoStandsForAProtectWhoseTermsAreBad`.
