# Backups filled disks, and held logs until orders were refused

**Found by** a model tester, on real processes with small file systems.

**How it showed.** After a long settlement lag both twins ended with `No space left on device`, and again at each start. The same happened beside a full bucket, and at a standby whose hosts each had an archive.
A slow upload kept a member with a small disk from trimming, until orders were refused.

**Cause.** A backup copied the shards' logs from settlement's snapshot on, or from their start if its archive did not reach that far. It wrote them to the twin's disk with no look at the room.
Its hold lasted through the upload, and gave way only to the budget, and not to the device. What a killed backup had left was deleted only after a later one had succeeded.

**Fix.** A backup [leaves the funds logs to the archive, and outwaits a lag](../backups-without-logs.md). What it copies only for the record of orders is bounded.
It fails before it takes the services' room, and then also deletes abandoned backups. Its hold ends before the upload, or when a device is down to two reserves.

**Cost.** A backup in an archive now rests on that archive's funds log too. A restore reads that stretch twice, to choose the backup and to check it.
`backup` waits while settlement is far behind, and fails if that has stopped. `backup --to` does neither.

**Tests.** `BackupCostTest`, with the planted bugs `backup-takes-the-services-room` and `backup-copies-settlements-lag`, and `RetentionTest.aBackupsHoldEndsBeforeASmallDeviceIsDownToItsReserve`.
