# An old `log/` beside the right snapshots passed at a restored venue's upgrade

**Found by** reading, and left open by [an earlier fix](old-twin-files-pass-at-an-upgrade.md).

**How it showed.** On a venue that 0.4.0 had restored, a process was given its `log/` from before the restore, and kept its snapshots. At the first start of a later release it tagged that log as the venue's, and
went live. That held for a funds member too, which the earlier note had missed. A consumer that reads the wrong entries was not staged.

**Cause.** The snapshot proved its history, and the log was compared with upstream only from the snapshot on. A log that did not lead to the snapshot passed for a damaged one, and its earlier files were kept.

**Fix.** Before untagged files of a restored venue are admitted, each log must hold the chained checksum at which its newest snapshot ends. Otherwise the process stops, and changes nothing.

Dropping such a log by itself was not chosen: damage looks the same, and the files may be the last copy.

**Test.** `OtherHistoryTest.anOldLogBesideTheRightSnapshotsIsRefusedAtTheFirstStartAfterAnUpgrade`, for a twin and a member.

**Cost.** At that one start, a segment of each log is read, and a folder whose log is damaged there must be moved away.
