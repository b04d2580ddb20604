# FIX called a paused pair open

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** `pair protect` or `pair fees` during a breaker's pause sent SecurityStatus with 326=17 and `state=open`.

**Cause.** That message is made from the pair's terms, which hold only the state that an operator set. A pause is the shard's.

**Fix.** A connection remembers the pauses that it has been told of. One that began amid a pause still says 17, which is a known issue in the README. The `pair` notices of Java and WebSocket are terms, like `/v1/listing`, and are unchanged.

**Test.** `AuctionsTest.aStockFixEngineTripsTheBreakerAndTradesInItsUncross`.
