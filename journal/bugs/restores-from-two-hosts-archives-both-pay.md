# With an archive on each host, two venues could both pay

**Found by** a model tester, on real processes, in [an earlier fix](unwatched-archive-passes-for-the-old-clusters.md).

**How it showed.** Two venues were restored from two hosts' archives, and both opened. After a move to a bucket, a restore from the second host's folder dropped a deposit, and opened beside the old cluster. During such a move, naming the bucket as advised dropped what only the folder had.

**Cause.** One member's mark was enough, so two heirs need not meet. Only the host that named the bucket marked its folder as left. `--archive` replaced that folder.

**Fix.** The archives must have the marks of two of the three members. Each process that starts on a bucket marks its own folder, and so does `archive`. A folder that was left is replayed beside the named archives.

**Cost.** A restore from one host's archive alone needs `--without-notice`. A replaced member's folder [still counted](replaced-members-archive-counted.md).

**Test.** `PredecessorsTest.theArchivesOfSomeMembersDoNotPass`, `aProcessThatStartsOnABucketMarksItsHostsFolderAsLeft` and `aFolderThatWasLeftForABucketDoesNotPass`.
