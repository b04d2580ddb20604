# The simulator took a misplaced segment's bytes for a member's log

Found by `SeedsTest`, on the order log's branch.

**How it showed.** Seed 1000162 reported that two copies of a log differed.

**Cause.** A disk fault had just put an older segment's bytes in a member's newest file. The observer read on from the middle of that file, where an old entry happened to start, without checking the chain.

**Fix.** The observer counts bytes as damage if they neither follow on from what it last read of that copy, nor lie in a file with that segment's header. A copy that really forks has its own headers, and is still caught.

**Test.** None here: the seed tells that story only on that branch.
