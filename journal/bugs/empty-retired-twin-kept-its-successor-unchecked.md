# An empty retired twin kept its successor from being whole

**Found by** the simulator, in a run with an archive on each host.

**How it showed.** A twin came back with an old disk whose log was empty, after its shard had moved away. The new twin never counted as whole, and the old one was never deleted.

**Cause.** A new twin asks its peers where their records start, and waits for each that is reachable but cannot say yet. A retired twin takes no snapshot from the others, so an empty one never can.

**Fix.** It waits only for twins that are in place. A retired one is asked later, as one that turns up late already was, and is kept for as long as its record might be wanted.

**Test.** `ShardArchivingTest`.
