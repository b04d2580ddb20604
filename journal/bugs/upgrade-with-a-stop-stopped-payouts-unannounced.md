# An upgrade with a stop stopped payouts unannounced

**Found by** reading.

**How it showed.** The first `up` of a real venue of several partitions activates the rules of 0.7 for good. It then refused withdrawals as `no_witness`, which only the changelog had said.

**Fix.** On one machine `up` gives the venue a witness, as `init` does, and checks a place that `--witness` names before it converts anything. Across hosts, `up` and `node` say so first.
Refusing to start was the other choice. But a host's folder has no operator's key with which to name a witness, and trading would have stayed down for the sake of payouts.

**Test.** `WitnessUpgradeTest`.
