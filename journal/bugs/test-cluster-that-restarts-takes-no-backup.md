# A test cluster whose twins restarted never took its first backup

**Found by** a model tester.

**Cause.** It waits one interval for that, and each process counted from its own start.

**Fix.** The wait is counted from the date of a file in `run/`.

**Test.** `FirstBackupTest`.
