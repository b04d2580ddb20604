# Moving to a bucket cut the funds archive

Found by a model tester that had not written the code.

**How it showed.** After the runbook's last step, a restore from the bucket stopped at a gap. `audit` had passed, which was the signal to delete the folder.

**Cause.** The funds log's last file was uploaded as it then was, and grew until the members restarted. The second run skipped it, since the bucket had its name.

**Fix.** The upload compares entries. It uses `Archive.store`, as the processes do, which adds only what is missing and reads it back. A damaged file fails the command.

**Test.** `BucketMoveTest.aFileThatGrewAfterItsFirstUploadIsInTheBucketWhole`.

**Cost.** Each run reads the folder's range from the bucket.
