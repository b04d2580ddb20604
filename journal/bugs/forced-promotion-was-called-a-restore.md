# A forced promotion was called a restore

**Found by** a model tester, on real processes.

**How it showed.** After `standby promote --force`, every API told clients that "the venue was restored", and `operations` had the same words as for a planned switch.

**Cause.** The message was written when only a restore began a history. The command's remark did not look at what had happened.

**Fix.** `operations` says "by force, as history N" or "in a planned switch", by the venue that resulted and not by the flag, since `--force` makes a planned switch if the live site answers.
`history_ended` names both causes. To name one, the listing would need a new field, which clients of 0.6.0 cannot pass over, and a client does the same after either.

**Test.** `StandbyTest.aForcedPromotionKeepsTransfersAndListsTheOrdersThatItLost`.
