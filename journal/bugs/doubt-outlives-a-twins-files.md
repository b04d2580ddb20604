# After an upgrade, a twin never started on a process that had once held its service

Found by a model tester that had not written the code, in the fix for [a twin's old files at an upgrade](old-twin-files-pass-at-an-upgrade.md).

**How it showed.** On a venue that 0.4.0 had restored, a twin was later placed where one had been before. It had no files, and stayed down for good, saying that they were in doubt. Its pins held the funds log.

**Cause.** A twin that moves away leaves empty folders. The upgrade marked each folder as in doubt, nothing ran there to clear the mark, and a twin in doubt takes no snapshot from the other.

**Fix.** A copy that starts with no log and no snapshot drops the mark. That also covers files that an operator has removed.

**Test.** `StoreTest.onlyFilesCanBeInDoubt`.

**Cost.** None known.
