# Two members that lost their logs and kept their snapshots elected a leader

Found by a model tester that had not written the code.

**How it showed.** With `log/` removed on two members, the partition went on from the third, which had missed a withdrawal. The same money
was then withdrawn again. And when two whole disks were lost, the partition rightly stayed down, but `status` gave no cause.

**Cause.** A member knew that its log was lost only if the log ended at 0. Beside a snapshot, the store begins a new log at the snapshot's position.

**Fix.** The store tells its owner of a snapshot with no trace of its log, before it begins a new one, and the member records durably that it is
refilling. A log that is replaced on purpose gets its first segment before the new snapshot counts, so a power cut there is not taken for a loss.
A torn tail or a damaged header leaves a trace, and is mended as before. Members give the cause as their `dead_end`, so `status` shows it and `up` stops waiting.

Two members that lose only their newest segments have returned to an earlier state, which they cannot always tell (`docs/faults.md`).

**Tests.** `ConsensusTest.twoMembersThatLostTheirLogsAndKeptTheirSnapshotsKeepTheGroupDown` (the planted bug `lost-log-passes-beside-a-snapshot`),
`twoEmptyDisksKeepTheGroupDown`, and `StoreTest.losingPowerWhileTakingATwinsSnapshotLeavesTheOldFilesOrTheNew`.

**Cost.** None within the design.
