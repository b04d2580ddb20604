# A resent FIX order was placed after the cancel that covers it

Found by a model tester that attacked the fix for copies that overtake.

**How it showed.** A FIX order was lost with its connection. A second later the firm's mass cancel over HTTP was accepted. The engine resent the order, and it rested.

**Cause.** Funds allows five seconds for a client's clock when it compares a copy with an undated mass cancel. The door added as much to its copies' dates to undo that, which made them too late
beside a dated mass cancel, or by their ids. And a copy that had waited for its session's own mass cancel lost its `resent` mark, so funds compared it with nothing.

**Fix.** A copy keeps its mark and its true date. In place of the added seconds, the door dates each mass cancel and replace from its first sending, for which a request may now carry a date without being a copy.

**Tests.** `FixCopiesTest.aCopyIsNotPlacedAfterALaterMassCancelFromAnotherApi`, `norAfterItsCancelIfItWaitedForAMassCancelOfItsOwnSession` and `aCopyThatFollowedItsSessionsMassCancelOrReplaceIsTaken`.

**Cost.** A FIX copy that was first sent within 0.1 s after its session's mass cancel or replace, or 5 s after another API's undated one, can be `too_old`.
