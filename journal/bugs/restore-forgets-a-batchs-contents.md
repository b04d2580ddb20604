# A restore forgot a batch's contents where nothing had been paid

**Found by** a model tester, who was trying to break [the fix for reruns](rerun-after-a-restore-pays-a-failed-row.md).

**How it showed.** A file was exported again with one more row, and run under its old id. The command said `batch_mismatch`, but partition 0 had by then paid a row that had failed, and had been paid under a new id.

**Cause.** Partition 0 guards every id, since a sender starts there. After a restore only the partitions that rebooked a row knew the contents.

**Fix.** A failed row carries its batch's contents, and every partition notes the contents of every batch that it reads of from another history.

**Test.** `PayoutTest.aBatchOfWhichNothingWasPaidHereKeepsItsContentsThroughARestore`.
