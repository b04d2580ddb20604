# A partition rejected for good what the gateway already listed

**Found by** a model tester that had not written the code, on real processes with two partitions and no fault.

**How it showed.** An order for a new pair, or a deposit of a new asset, sent as soon as `/v1/listing` had it, got `unknown_pair` or `unknown_asset`. That answer was then kept for its id or reference.

**Cause.** Partition 0 decides the venue, and gateways can hear of a version before another partition has taken it.

**Fix.** A gateway puts the version that it has in each message's envelope. While a partition is behind any such version, every rejection that rests on the venue becomes `not_ready` (`VenueLag`):
those two, a pair's state and protection, and a freeze.

**Cost.** A byte or two in each message from a gateway to funds.

**Test.** `VenueLagTest`.
