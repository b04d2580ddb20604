# FIX called a paused pair open

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** `pair protect` or `pair fees` during a breaker's pause sent SecurityStatus with 326=17 and `state=open`.

**Cause.** That message is made from the pair's terms, which hold only the state that an operator set. A pause is the shard's.

**First fix.** A connection remembered the pauses that it had been told of. One that began amid a pause still said 17.

**Fix.** Reading the pauses at each Logon would not do either: a session is also sent the news from while it was away, and by then a pause may be over. So news of the fees or terms of an open pair
that has a breaker gives no status at all. Only the shard's notices say whether it trades. Turning a breaker off now ends its pause, so the terms of a pair without one are the whole truth, and its messages stay as in 0.5.0.
A session that wants to know asks, with SecurityStatusRequest or SecurityListRequest, which funds answers behind the readers' barrier. `pair list` uses the same read, and no longer needs the cluster's secret.

The `pair` notices of Java and WebSocket are terms, like `/v1/listing`, and are unchanged.

**Test.** `AuctionsTest.aFixSessionThatBeginsInAPauseIsNotToldThatThePairIsOpen`.
