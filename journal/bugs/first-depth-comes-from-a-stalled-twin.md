# A gateway's first depth came from a stalled twin

**Found** by a tester, a model, on real processes.

**How it showed.** One twin was cut from funds and from the other, but not from the gateways. A gateway's first `/v1/depth` of that shard had a bid whose cancel
had been confirmed 10 s before. So had the next one, once the gateway had let go of the shard.

**Cause.** A twin stays live once it has caught up, and one that hears nothing looks like a quiet market. Market data answered as soon as it had read all of one live twin.
Recent trades and a feed's first depth had the same rule, and so had the place at which the transfer lane is joined. With the other twin away, the old book was given for as long as the cut lasted.

**Fix.** `Freshness` has the rule for all of them. If every twin answers and is live, the reader must have reached the furthest. Otherwise it asks the funds leaders
for the stamp of their last batch, after the question came, and must have passed that.

The other readers were read for the same mistake. Commands and the ledger's pages wait for `ToldStamp`, or take the furthest twin, and searches for fills and closed orders name a stamp to reach.

**Cost.** While a twin is away, a question takes a round trip to the funds leaders. If a partition has no leader either, it fails as `shard_recovering`.

**Test:** `StalledTwinTest`. It fails without the fix.
