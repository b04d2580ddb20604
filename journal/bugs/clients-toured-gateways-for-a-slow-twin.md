# Clients toured the gateways while one twin was slow

**Found by** a zone's cut on separate machines, at 2 million a second.

**How it showed.** Every client tried all eight gateways within 2 s, most ended on one, and the rate fell to 45%.

**Cause.** The surviving twin was slow for all gateways. Each counted 1 to 13 of its shards as out of reach, from moment to moment, and a client moves to any gateway with a lower count.

**Fix.** Beyond the first, a shard counts only once another gateway has reached it for a second, or if no other can be asked. A gateway that alone lacks shards is left as soon as before.

**Test.** `LogReachabilityTest.clientsDoNotChaseTheLowestCountOfShardsThatComeAndGoEverywhere`.
