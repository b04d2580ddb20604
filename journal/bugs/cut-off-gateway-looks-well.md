# A gateway that was cut from a log looked well

**Found** by a model tester that had not written the code, who cut one gateway from a shard, from the transfer lane, or from settlement.

**How it showed.** Its market feed stayed open and silent while the pair traded, and `/ready` stayed up. Cut from the lane, it kept its clients, which got no notices and
no reply to `sync`. Cut from settlement, it ended a resume across a gap as `cursor_expired`, although the other gateway could serve it.

**Cause.** Only funds and the shards counted towards a gateway's impairment, and only funds towards its readiness. A gateway could not tell its own cut from an outage that all share.

**Fix.** While it lacks a log, a gateway asks up to three others which logs they reach (`LogReachability`). What another reaches twice in a row, it is cut from: market feeds and
questions there end as `not_ready`, and the lane and the ledger add to its impairment. It is not ready if another reaches all that it does, and more, so some gateway always is.

Asking funds whether the shard is live was considered. With every gateway cut from a live shard, none would then have been ready.

**Cost.** A new message between gateways, which must be able to dial each other for this to work. Each gateway keeps links to both settlement twins.

**Tests.** `LogReachabilityTest`. `MarketFeedTest.aFeedIsConnectedOnlyOnceEveryPairHasItsDepth` covers a find of the same tester: after a move, `isConnected()` was true from the first pair's depth on.
