# One open order let any number of cancels past a key's rate

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A key with a rate of 10 had 4,000 cancels accepted in 0.7 s.

**Cause.** Each open order has one cancel in reserve. The check of the rate looked at that reserve, but only a refusal for want of room used it up.

**Fix.** A cancel beyond the rate carries that fact to its decision, also through a queue, and uses the reserve there.

**Test.** `AllowanceTest.beyondTheRateAnOpenOrderGetsOnlyOneCancel`.

**Cost.** Beyond its key's rate, a second cancel of one order is refused.
