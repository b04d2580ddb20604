# `send` sent a quote whose `protect` was rejected

**Found by** a model tester, on real processes, as the rest of [an earlier bug](send-drops-a-protection.md).

**How it showed.** A `protect` of 4.75 was off the lot. Its quote went out, and a sweep filled 15.

**Cause.** A quote waited only while its protect had no final answer.

**Fix.** `send` remembers each limit whose latest protect was rejected, by itself or by funds. The quotes that it would guard are rejected for that reason, also those that wait for a retry. Pulls go out.
Like any rejected row, they leave the old ladder and the exit code alone.

**Test.** `EndToEndTest.aQuoteSharesTheRejectionOfItsProtect`.
