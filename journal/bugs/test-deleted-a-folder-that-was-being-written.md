# A test deleted a folder that the cluster was writing to

**Found by** a full test run at a load of about 100.

**How it showed.** `BackupTest.aLedgerThatCannotBeReadFailsTheBackupInOneLine` failed as it staged its fault: "cannot delete .../archive/ledger".

**Cause.** The test's own. It listed the folder and deleted each file, while the settlement twins were running. The folder itself could then not be deleted, as happens when a file is added in between.

**Fix.** With the twins paused, it moves the folder away and puts a file in its place. Otherwise a twin could make the folder again, and a backup now passes over a mere gap.
`OrderRecordTest`, the only other test that was seen to delete a folder of a running archiver, moves it in one step. No assertion has changed.
