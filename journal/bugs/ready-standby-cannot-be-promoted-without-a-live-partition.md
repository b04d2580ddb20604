# A standby of several partitions could not be promoted, and its order member crashed

**Seen.** The live site had lost one partition, the standby said `ready`, and `standby promote --force` failed. Separately, a member of the standby's order log crashed after it had taken another's snapshot.

**Causes.** `--force` took the venue only from a silent site. This one answered, began a drain that could not end, and gave up, over and over, which also stopped its healthy partitions each time.
And only a partition's member stopped copying when its log was replaced, so the order member appended to the closed one.

**Fixes.** The live site says that it cannot be drained, at once if it knows that a group has no leader. `--force` then goes to the witness, and without it the command says so. Every group's member stops copying in `Replica.onClosing`.

**Tests.** `PartitionedStandbyTest` and `RefusalsTest`.
