# Two members that lost their logs and kept their snapshots elected a leader

Found by a model tester that had not written the code.

**How it showed.** With `log/` removed on two members, the partition went on from the third, which had missed a withdrawal. The same money
was then withdrawn again. And when two whole disks were lost, the partition rightly stayed down, but `status` gave no cause.

**Cause.** A member knew that its log was lost only if the log ended at 0. Beside a snapshot, the store begins a new log at the snapshot's position.

**Fix.** The store tells its owner of a snapshot whose log has gone, before it begins a new one, and the member records durably that it is
refilling. A log that is replaced on purpose gets its segments before the new snapshot counts, so a power cut there is not taken for a loss.
A torn tail or a damaged header leaves a trace, and is mended as before. Members give the cause as their `dead_end`, so `status` shows it and `up` stops waiting.

A second model tester broke that first fix three ways:

| It showed | Now |
|---|---|
| Two logs that were away for one start stayed "lost" once they were back, since the flag was in `term` | The flag is a file in the log's own folder |
| `force-recover` took a snapshot's position for a surviving log, and said that nothing was lost | A member that is refilling reports an empty copy |
| Logs that were cut down to a header passed | The log must have some bytes in the 16 KiB before its snapshot. Asking for all of them would let one torn entry on every member of a quiet venue stop it for good |

Two members that lose only what follows their snapshots have returned to an earlier state, which they cannot tell (`docs/faults.md`).

**Tests.** `ConsensusTest.twoMembersThatLostTheirLogsAndKeptTheirSnapshotsKeepTheGroupDown` (the planted bug `lost-log-passes-beside-a-snapshot`),
`twoLogsThatWereAwayForOneStartCountAgainOnceTheyAreBack`, `twoEmptyDisksKeepTheGroupDown`, `aForcedRecoveryTakesMembersThatKeptOnlyTheirSnapshotsForLost`, and `StoreTest.losingPowerWhileTakingATwinsSnapshotLeavesTheOldFilesOrTheNew`.

**Cost.** None within the design.
