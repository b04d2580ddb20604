# A superseded venue traded on behind a cache of absent names

**Found by** a model tester, from nfs(5), with a preloaded library that imitates the cache. It was not run on NFS.

**How it showed.** The old venue confirmed deposits and made trades for 26 s after the restored one had opened. Other partitions took as long to hear of a claim.

**Cause.** The poll for the next record was one `access` call, whose "absent" NFS remembers for up to a minute.

**Fix.** Every errand goes by a fresh listing, which [finding holes](restore-claims-in-a-hole-of-the-payout-log.md) needs anyway. `RecordFiles` never asks for a name.

**Cost.** On a network mount, each poll makes and deletes a small file.

**Test.** `PayoutFilesTest.aClaimIsSeenThroughACacheOfAbsentNames`.
