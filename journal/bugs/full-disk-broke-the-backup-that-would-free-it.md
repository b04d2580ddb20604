# A full disk broke the backup that would have freed it

**Found by** the [ten minutes at 2 million a second](../where-the-time-goes.md#ten-minutes-with-a-standby), in which the promoted site refused orders for 50 s. Nothing was lost.

**What filled the disks** was no bug. An archive keeps all that follows its last backup, and the order log's grew by about 42 MB a second. The ten minutes between backups therefore needed 25 GB, on machines with 24.

| Seconds | From the site's diagnostic logs |
|---|---|
| 0 | The order log's archive has no more room, so its members keep their logs |
| 42 | Their disks are full, and orders are refused. The backup that was due is reading 4.9 GB of the busiest shard's log |
| 63 | That shard's machine is short of disk too, and trims what the backup has yet to read. The backup fails |
| About 105 | The next try begins. It takes about 15 s, and the archives then shrink |

**Causes.** A backup that failed waited for the next routine look, 30 to 60 s later, and that wait was most of the outage.
And once orders were refused for one process's disk, every process stopped holding its logs for the backup, although trimming elsewhere frees nothing there. That did not end this backup, whose shard was short itself, but it would have ended the next in a longer read.

**Fix.** A failed backup is tried again after a second, and then after pauses that double (`ErrandPauses`). A hold gives way only on a process that is short of disk itself, where trading must come first.

**Tests.** `ErrandPausesTest`, and `RetentionTest.aBackupsHoldGivesWayOnlyToAFullDiskOfItsOwnProcess`.

**A slow backup also had orders refused,** for 18 and 38 s in a later run. It took over eight minutes, and its hold ended only once a process had used its share of the disk budget, which is where refusals begin.
A hold now ends a sixteenth of the budget earlier, and the backup fails if it is overtaken (`RetentionTest.aSlowBackupsHoldEndsBeforeItHasAnOrderRefused`). That has not run on separate machines.

**Left.** A device that is smaller than the budget can still fill under a hold. And a backup does not check its archive's room: in that run backups filled the disks of the standby's settlement twins, which stopped.

**Not built.** A backup that starts early when an archive is full. With the default of 30 days it would free nothing, and it would add load just when a consumer lags. Size the archive for two intervals, or shorten `backup_interval_ms`.
