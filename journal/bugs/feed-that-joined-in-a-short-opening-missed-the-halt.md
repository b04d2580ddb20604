# A market feed that joined in a short opening missed the next halt

**Found** by a tester, a model, with both twins of the transfer lane paused.

**How it showed.** A halted pair had a subscriber. It was opened, a second subscriber got a depth that said so, and it was halted again, all within 2 s. The second one's last word stayed `open`.

**Cause.** Without the lane, feeds are told a state 2 s after the venue changed, if it differs from the one last told. That was kept for all of a pair's subscribers together, and a later depth did not change it.

**Fix.** A depth with another state leaves the told state unknown, so the next comparison tells everyone.

**Test:** `FeedTest.aFeedThatJoinedInAShortOpeningIsToldOfTheNextHaltWithoutNews`, which fails without the fix.

**Cost:** the earlier subscribers then get one `auction` message with the state that they already have.
