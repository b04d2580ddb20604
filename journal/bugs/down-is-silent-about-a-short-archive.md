# `down` succeeded although the archive stayed short

Found by a model tester that had not written the code, beside [a stop that did not try the archive](down-leaves-the-archive-short.md).

**How it showed.** With the archive away, `down` printed "stopped" and exited with 0. An operator who then gave up the disks would restore without the last trades.

**Cause.** A member gave up in its own notes, and `down` only waited for it to end.

**Fix.** A member that is asked to stop leaves a file in `run/` until it has archived all, so one that hangs on the archive and is killed counts too. `down` stops everything, and then fails and names those members.

The first version asked only whether the end was archived, and a model tester of the fix got a success beside a gap that every member had noted. A gap that the others could not fill now counts too.

**Tests.** `BackupTest.downFailsIfTheArchiveStaysShort` and `LogShipperTest.aMemberThatKnowsOfAGapWhichNoneCanFillHasNotFinished`.
`WholeCopiesTest.aBackupDoesNotMakeAnUnmountedArchivePassForTheStorage` stops a cluster whose archive is away, and now requires that failure.

**Cost.** A script that stops a host during an outage of the archive now sees a failure.
