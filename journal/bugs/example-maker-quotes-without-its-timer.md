# The example market maker quoted without its timer

**Found** by a tester, a model, who read `examples/market_maker.py`. It was not staged on processes.

**Shown as:** if `cancel_on_disconnect` was answered 503 or 504, as it can be across a change of leader, the program went on quoting. Its quotes would then have outlived it.

**Cause:** it sent its first quotes without waiting for the timer's answer, and passed over errors that may be retried without retrying.

**Fix:** it asks again after such an error, and quotes only once the reply has come.

**Test:** `HttpManualTest.theMarketMakerQuotesOnlyOnceItsTimerIsSet` plays the venue's side. It fails without the fix.

**Cost:** one round trip before the first quotes of each connection.
