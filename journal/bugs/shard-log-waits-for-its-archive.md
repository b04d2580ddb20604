# A shard's log waited for its archive, after a rebuild for ever

**Found by** the full build, half an hour after the shards' logs began to be archived. No release had it.

**How it showed.** After `chaos lose-shard`, the rebuilt twins traded but never counted as whole, so funds could not have trimmed its log. And `FixGapTest` found no gaps.

**Cause.** A log keeps what its archive lacks. A rebuilt twin's log begins with a hole, which the archiver could never copy, so the hole was never given up. And sealed segments waited up to 10 s, for the pace of the log's tail.

**Fix.** A shard gives up a segment that cannot be read once only the archive wants it, and keeps those after it. Sealed segments are copied at once.

**Test.** Those two, unchanged. The scenario had been run before the archiving was added, and not after.
