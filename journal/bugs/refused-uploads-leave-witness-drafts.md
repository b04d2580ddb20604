# A witness that refused uploads filled the funds disks with drafts

**Found by** a model tester: 11 to 18 GB a day, with 4,000 withdrawals waiting.

**Cause.** A draft was deleted if its number was taken, and not if the upload threw. Each retry has a new name.

**Fix.** It is deleted whenever it was not stored. A process that is killed in an upload still leaves that one.

**Test.** `PayoutFilesTest.anUploadThatFailsLeavesNoDraft`.
