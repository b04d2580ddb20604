# Reads that failed now and then passed for another release's snapshot

**Found by** the simulator, in 10 of the first 50 seeds in which reads fail for a while.

**How it showed.** A process stopped with `is intact, but this release cannot read it: a checksum is wrong`, also while it was running and only checking its snapshots.
Nothing was deleted, but the message sent the operator after the wrong cause.

**Cause.** A snapshot that did not load twice, while its checksums held in between, was taken for another release's.

**Fix.** A wrong checksum has an exception of its own, and never means another release. The file is read until it loads, or fails its check too and is dropped as damaged.

**Cost.** None known.

**Test.** `SnapshotsTest.readsThatFailNowAndThenDoNotPassForAnotherReleasesFormat`, and the simulator's seeds.
