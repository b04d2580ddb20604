# `down` succeeded beside a gap that the routine check had not reached

Found by a model that read [the fix for a short archive](down-is-silent-about-a-short-archive.md), and then staged on real processes.

**How it showed.** A file of the archived funds log was deleted, or had a bit flipped, and `down` exited with 0. A restore then stopped at the gap, also where every member's log had held the entries.
An operator who gave up the disks would have lost all later trades.

**Cause.** A stopping member stored the log's end, and went by its last routine check for the rest. Those are ten minutes apart or more.

**Fix.** It then checks all that follows the last backup (`PartingCheck`): the files' sizes, and then their entries. It mends from its own log, and a gap that it cannot mend fails `down`.

**Left.** The check ends after 2 s, since an archive can take hours to read and the group is a member short meanwhile. Damage inside a file that it did not reach is found by `audit`, or by `restore --from` without `--dir`.

**Test.** `LogShipperTest.aStopRepairsOrTellsOfAGapThatTheRoutineCheckHasNotReached`.

**Cost.** After a backup, a funds member takes up to 2 s longer to stop, also in a rolling restart. `down` can fail for a gap that another member's log could fill; after `up` the routine check fills it.
