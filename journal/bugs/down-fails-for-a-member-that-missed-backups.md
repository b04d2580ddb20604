# `down` failed for a member that had missed two backups

**Found** by a model tester that attacked the check of the archive at a stop, which made this bug. No release had it.

**How it showed.** A follower was paused through two backups. `down` then exited with 1 for a gap, although the archive was whole.

**Cause.** The member checked from its own last backup, whose files the others had rightly dropped.

**Fix.** If the archive starts after that backup and also goes on past the member's own end, the member leaves the check to those that wrote the rest.

**Test.** `LogShipperTest.aMemberThatHasMissedBackupsFindsNoGapWhereTheOthersHaveDroppedFiles` fails without the fix.

**Cost.** A host that has only such a member does not notice a lost first file at `down`. The leader's does.
