# A halted or paused pair was last called open

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A FIX session that came back got a halt, and then an earlier uncross with the status Resume. The market feed called a pair open after `venue halt` and `venue open` in its pause.
While the transfer lane was away, open feeds kept an old state. A FIX session with no open order missed a pause, or its end, with no notice.

**Cause.** A pair's state comes by the transfer lane, and its phase by its shard. Each notice was told as if it were the later. An idle session was assumed to have nothing in the shards' logs.

**Fix.** FIX compares the times of the two, so that an old notice carries the later status. The feed gives every notice the state that a depth would have, and tells the venue's state while the lane is away.
An idle session that skips the logs gets the News `phases_missed`.

**Test.** `FixStatusTest`, `FixGapTest.aSessionWithNoOrderHearsThatItMayHaveMissedAPause`, and `FeedTest.newsThatComesAfterThePauseHasResumedDoesNotCallThePairOpen` with the one after it.
