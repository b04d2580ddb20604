# A cursor from a shard's outage lost fills

**Found** by a model tester that had not written the code, who started a gateway while both twins of a shard were down.

**How it showed.** A stream was `ready` with a cursor that had no place in that shard. The shard returned, a resting order traded, and the resumed stream
never had the fill. With two partitions and no fault, a first cursor could also have the stamp 0, and was `cursor_expired` once the log was trimmed.

**Cause.** An unset place meant "from now", at every resume. And a gateway's stream forgot its watermark whenever it asked for other partitions' events,
which is just what the first subscriber makes it do.

**Fix.** A subscription is told nothing until it has a position and a stamp in every shard (`Starts`). Where the gateway has none, it asks funds, which knows how far it has
taken the shard's log, and the stamp of the last entry that it applied. Streams keep their stamp. An earlier release's cursor with an unset shard is offered a gap.

Starting such a shard inside a gap, as the transfer lane does, was considered and dropped: Java clients decline gaps by default, so a shard's return would have stopped them.

**Cost.** A new call, `ReadPlaces`. The library no longer refuses a dead shard's requests itself; funds does.

**Tests.** `OldViewTest`, and `SessionTest.aFreshClientMissesNoEventOfAShardThatItsGatewayHasNeverReached`.
