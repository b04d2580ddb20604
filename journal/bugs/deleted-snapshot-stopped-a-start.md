# A snapshot that was deleted before it was loaded stopped the process

**Found by** the simulator, in seed 1000074, once it could delete files.

**How it showed.** A funds member stopped with `NoSuchFileException`. Its next start went well.

**Cause.** Only the background check took a missing snapshot for a damaged one. A load, at a start or later, did not.

**Fix.** Every read of a snapshot does, so the one before it is loaded.

**Cost.** None known.

**Test.** `SnapshotsTest.aSnapshotThatIsDeletedAfterItWasListedGivesWayToTheOneBefore`.
