# The archiver's pause let a disk fill

**What happened.** `FixBudgetTest` had orders refused as `disk_full` while no consumer lagged. It passed, failed, passed and failed again as unrelated changes altered the sizes of records.

**Cause.** A member that has archived all of its log pauses for a random time before it copies again, so that members which share an archive take turns.
Nothing is trimmed before it is archived. With a budget of 2 MiB and 2.5 MB a second, the longest of the three members' pauses decided whether a disk passed its share.
Earlier builds had come within 2% of it. A trace of each limit on trimming showed the archive's at zero, while the pins and snapshots were 950 KiB further.

**Fix.** Once a process holds half of its budget, a finished segment ends the pause. The test is unchanged.

**Wrong guesses.** That the new receipts made snapshots too large: they are smaller. That a service's rest between snapshots made the rounds too long: capping it changed nothing.
