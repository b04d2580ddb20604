# A mount point still passed for the archive

Found by a model tester that had not written the code, in the fixes for [the funds archive](funds-archive-gave-up-while-away.md) and [the ledger's](ledger-trimmed-into-an-unmounted-archive.md).

**How it showed.** A routine backup was taken while the archive's storage was unmounted. Funds said that the archive worked again, wrote into the mount point and trimmed.
With the storage back, a restore from that backup lacked the later trades. By reading, the ledger went the same way if no twin had archived yet, or if the mount point held an older `ledger/`.

**Cause.** Each log guessed from the archive's contents whether it was the real one, by a rule of its own. An archive with nothing to show yet, and a copy of one, cannot be told by their contents.

**Fix.** One rule for both logs, in `ArchiveVisits`. From its first start on, a process keeps a count in the archive and the same in its data folder, and raises both at each start and when it
stores a segment. A folder with a lower count is away. A process that has never used its archive also takes one that has the log, or that the system's table shows to be newly mounted, since its first start may have seen the mount point.
The first version lacked the look at that table, and a tester's script that mounted empty storage after `up` was left with an archive that was away.

An identity for the archive was not chosen: an older copy has the same one.

Left: nothing tells storage from its mount point at a process's very first start, the first after an upgrade included. What is then written there is noticed once the storage is mounted.

**Tests.** `ArchivingTest`, and `WholeCopiesTest.aBackupDoesNotMakeAnUnmountedArchivePassForTheStorage`.

**Cost.** A folder `visits/` in the archive, and two more syncs of a folder for each segment, or for funds every 10 s. An empty folder that is no mount and takes the archive's place after the first start, or a copy that was made while
the processes ran, counts as away until the operator deletes the marks.
