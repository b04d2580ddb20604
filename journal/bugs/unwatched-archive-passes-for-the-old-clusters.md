# An archive that the old cluster did not watch passed for its own

**Found by** reading, and staged in unit tests. A model tester showed the bucket's case on real processes.

**How it showed.** A restored venue opened with no override, and the old cluster had no notice. That had gone to a copy, an earlier history's archive, a settlement host's, a folder that had been left for a bucket, or the archive of a standby that stood where the old site had. A standby's backup relied on the witness alone, which a detach by force may never have reached.

**Cause.** Any archive that could be written to was enough.

**Fix.** Funds members mark the archive that they watch (`WatchedArchive`). The mark names the cluster, and holds the bucket's address or an inode's time of change, which no copy keeps. The restored log tells which cluster must have marked one (`Watcher`). `restore` replays a folder that was left for a bucket only if it is named, since all that followed would be dropped.

A path would not do, since a copy can be put at the same one. Inode numbers differ between sshfs mounts. That left three ways, which [a later rule](../fencing-an-old-history.md#when-a-notice-counts) closed.

**Cost.** Three more restores need `--without-notice`: from a copy, from a standby's backup with the live site's archive out of reach, and from an archive that only earlier releases have used. Those left no note of their standbys either.

**Test.** `PredecessorsTest.aCopyOfTheArchiveDoesNotPassForIt` and the five after it.
