# A forced promotion was called a restore

**Found by** a model tester, on real processes.

**How it showed.** After `standby promote --force`, every API told clients that "the venue was restored", and `operations` had the same words as for a planned switch.

**Cause.** The message was written when only a restore began a history. The command's remark did not look at what had happened.

**Fix.** `operations` says "by force, as history N" or "in a planned switch", by the venue that resulted and not by the flag, since `--force` makes a planned switch if the live site answers.
`history_ended` and the HTTP listing name the cause, which the venue's standing now records. It comes last in a client's welcome, where a client of 0.6.0 leaves it unread. A promotion before `upgrade finalize` records none, and the message then names both.

**Test.** `StandingTest`, and `StandbyPromotionTest.aForcedPromotionKeepsTransfersAndListsTheOrdersThatItLost`.
