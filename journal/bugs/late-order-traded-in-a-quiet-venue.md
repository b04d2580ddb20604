# An absent partition's late order traded in a quiet venue

**Found** by a model tester that had not written the code, who cut a partition from the order log for 14 s.

**How it showed.** The last bids that the partition had acknowledged traded when the cut ended, 9 s after their expiry time. Their trades were dated 1.6 s into the cut, so the audit saw nothing.

**Cause.** The order log measured lateness against its last stamp. With no batch from another partition, that stood at the entry which had noted the absence.

**Fix.** Its leader adds the time that has passed since the last batch of a partition that is present. A late batch's entry is stamped just over a second after the batch, so the log still shows why it was late.
A new leader knows no such time, and so leaves an absent partition's batches for 300 ms, in which it asks the others for one.

**Not taken.** Asking the others for a stamp at each return fails when they are away too. Stamping the entry with the estimate itself would let one wrong clock push the venue's time further ahead.

**Test.** `AbsentPartitionTest.soDoesOneOfTheLastThatWereAcknowledgedThoughNobodyHasTradedSince`.
