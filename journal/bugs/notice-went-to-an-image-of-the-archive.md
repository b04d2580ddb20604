# A notice could go to an image of the archive's disk

**Found by** a model, from reading, and staged in unit tests.

**How it showed.** A mark held wherever its files and their times were the same: in an image, a server's clone, or storage that had been taken from members that could still start.

**Cause.** It said which files the member had used, and not where.

**Fix.** It names the server and folder of a network mount, or else the machine, the device and the member's path (`ArchiveSpot`). The restored venue must find it in that place. If it does not, `restore` says why, and advises `--archive` before `--without-notice`.

**Cost.** A restore needs `--without-notice` from a disk that was moved to another machine, from a server that is mounted by another name, and from a folder that was moved away from a cluster that still has its data.

**Test.** `WatchMarkTest`, and `PredecessorsTest.aCopyOfTheArchiveDoesNotPassForIt`.
