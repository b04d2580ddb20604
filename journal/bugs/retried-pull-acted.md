# The retry of a pull acted

**Found by** a model tester, on real processes.

**How it showed.** A pull that was only ever sent as a retry took the ladder off the book, where the manual has `not_received`.

**Cause.** `Request.isRetry` treated a pull as a single cancel. But a cancel names one order, and a pull takes whatever stands when it comes.

**Fix.** The exception is gone.

**Test.** `QuoteTest.aRetryWhoseFirstNeverCameDoesNotActEvenIfItIsAPull`, which had required the exception.
