# A halted auction was read as a breaker's pause

**Found by** a model, with the recorder of clients' traffic, on real processes (seed 9101, two partitions and a split).

**How it showed.** A drop copy came back while a pair with no breaker was halted in an operator's auction. Its two earlier changes of state, to `post_only` and to `open`, were both told with the status 21 and no `state=`.

**Cause.** Funds' list of pauses had every suspended pair, since it once forgot a pause's end in a halt. A session goes by that list until it is told a phase, and this one's news of pairs overtook a long backlog of the shard's.

**Fix.** Funds [now keeps that end](old-news-of-a-pair-gets-the-present-pause.md), so it lists only true pauses.

**Cost.** A pair that an earlier release left halted in a pause is not listed until its shard reports that the pause goes on.

**Test.** `FixStatusTest.norDoesFundsTellItAsOneToASessionThatReturnsInTheHalt`. Two tries to stage the whole race in the simulator failed, since the phases came first.
