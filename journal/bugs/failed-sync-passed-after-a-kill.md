# What a failed sync had lost passed as stored after a kill

**Found by** a model tester that had not written the code, as a lead from reading. The simulator's disk then staged it.

**How it showed.** A follower's sync failed, and it was killed before it had dropped the file's cached pages. Its next start read the entries from the cache,
synced without an error, and counted as a copy of them. After a power loss its log ended at 51, where it had acknowledged 85. A funds member that found another's
entries in a shared archive took them for archived in the same way.

**Cause.** Linux marks the pages of a failed write clean, and keeps them. Only the process that saw the failure dropped them. Appends that bypass the cache were
safe; repairs, the funds archive, and appends on a file system without direct writes were not.

**Fix.** Whoever vouches for another process's writes drops the cached pages first: a start does so for every file of a log, and the funds archive before it reads back.
Snapshots and archived segments get their names only after their sync has succeeded, so they did not need it.

**Cost.** A start reads its log from the device, and after a backup so does each member's check of what it has archived. Not benchmarked.

**Test.** `ConsensusTest.aMemberThatWasKilledAtAFailedSyncDoesNotCountWhatItsDeviceLacks` and `ArchiveTailTest.whatAFailedSyncLeftInTheCacheDoesNotPassAsArchived`.
The simulator's storms have the fault too.
