# The example market maker kept a reversed trade in its position

Found by a model tester that had not written the code.

**How it showed.** It bought 1, the trade was reversed, it bought 1 again, and it printed a position of 2.

**Cause and fix.** It ignored the event `reversal`, and now takes that fill back.

**Test.** `HttpManualTest` runs the manual's example, which now has a reversal.

**Cost.** None known.
