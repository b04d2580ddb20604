# The listing, streams and FIX called a paused pair open

**Found by** model testers that had not written the code, on real processes.

**How it showed.** `/v1/listing` and the private streams' `pair` notices said `open` during a breaker's pause. A FIX session that reconnected in a halt was told at `venue open` that the pair had resumed.
One that came back to news from before the breaker was set had that as its last word. The market feed said `open` for a moment at `venue open`.

**Cause.** A pair's terms hold only the operator's state. Each reader joined them with the phases that its own connection had been told, or with none. A halt hid the pause from everyone, funds included.

**Fix.** `Phase.shown` joins the two for all, and a suspended auction counts as a pause until the shard says otherwise. A door's client (`PauseWatch`) follows the phases, and asks funds for those that began before
its reports did, or in a gap. News of a pair waits for that answer, and the reports behind it too. The listing asks funds each time. These reads have a rate of their own, 16 times the key's.

**That fix had three faults**, which another model tester found. A stream with news of a pair in its gap never crossed it: the gap caused a wait, whose end fetched the gap again. With the first partition away, a resumed stream
was silent for 60 s. And an operator's auction that had been halted was taken for a pause. Reports now wait once, for at most 2 s, any partition may answer, and a halt changes nothing that the client knows.

**Not changed.** News that overtakes a trip's own notice still says `open`, and that notice follows. Java's `markets()` and `PairChanged` are the operator's terms, with `pauses()` beside them.

**Cost.** On a venue with breakers, one read of funds for each stream, FIX session and listing. A resumed stream with news of a pair may reconnect to its gateway once more. `Pauses` also lists suspended pairs, with an end of 0.

**Tests.** `PauseWatchTest`, `FixGapTest.aGapWithNewsOfAPairIsCrossedOnceOnAVenueWithABreaker`, `FixStatusTest`, `AuctionsTest.norAreTheListingOrAStreamThatBeginsOrResumesInAPause`, `FeedTest.norDoesNewsThatComesBeforeThat`.
