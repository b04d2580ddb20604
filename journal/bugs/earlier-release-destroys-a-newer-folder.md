# One start with an earlier release destroyed a newer folder

Found by a model tester that had not written the code.

**How it showed.** Release 0.2.0, started once on a folder of 0.4.0, deleted 20 of 20 snapshots. The logs had been trimmed, so no release could start it again.

**Cause.** Snapshots' pages had changed, and no version that 0.2.0 reads had. It took what it could not parse for damage.

**Fix.** The one file that every release reads first is `cluster.toml`, and all of them refuse a version other than 1. Each process now raises that to 2
before it opens its data (`FolderVersion`). It changes one byte in place: rewriting the file would lose the operator's comments, and processes that start
together would race for the draft. Commands that only read leave it, so the old release can still stop its own cluster. And a snapshot whose checksums hold is
never dropped: the process stops, and names it.

**Tests.** `ClusterFolderTest.aProcessShutsEarlierReleasesOutBeforeItTouchesItsData`, and
`SnapshotsTest.anIntactSnapshotThatCannotBeReadIsKeptThoughNoVersionSaysWhy`.

**Cost.** A new version of `cluster.toml`, which must be writable at the first start. A damaged snapshot is read once more before it is dropped.
