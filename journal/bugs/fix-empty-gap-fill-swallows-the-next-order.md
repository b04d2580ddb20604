# A gap fill of nothing swallowed the next FIX request

**Found by** a model tester that had not written the code, who ran a stock QuickFIX/J with `EnableNextExpectedMsgSeqNum` through cut links.

**How it showed.** 23 requests in 80 s got no report, each with a Logout for a number that was too low.

**Cause.** That engine can end a resend with a gap fill whose `NewSeqNo` is its own number, and gives its next request the same number. The venue rejected the gap fill and counted the number as answered, so the request's copy was passed over too.

**Fix.** Such a gap fill, if it has `PossDupFlag`, is ignored. An engine that does move on to the next number shows a gap, which is asked for as usual. Without the flag it gets the standard's Reject as before.

**Cost.** None.

**Test.** `FixCopiesTest.aResendThatEndsWithAGapFillOfNothingLeavesItsNumberToTheNextOrder`.
