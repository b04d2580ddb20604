# One unreadable sector stopped a process at every start

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** `EIO` in an old segment ended the process each time that it was checked. Under a supervisor its twins were never replaced, and pinned the funds log.

**Cause.** Any failed read was fatal. And each start reported to funds for a moment, which began the time of absence afresh.

**Fix.** In a process's data folder, a page that fails twice reads as zeros, so checksums show it as damage, and the repair writes over it. Reads of the archive still fail, since there a failure usually means that it is away.
A return counts only once it has lasted a quarter of `replace_twin_ms`.

**Tests.** `FolderDiskTest.whatCannotBeReadIsZerosOnlyWhereItCanBeRepaired` and `ReplacementTest.oneThatKeepsDyingIsReplacedThoughItIsNeverAwayForLong`.

**Cost.** A page that cannot be read is tried twice. A process that returns briefly still counts as away.
