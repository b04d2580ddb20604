# One key's stops held up a shard, and had another key's stop killed

**Found by** two model testers, on real processes.

**How it showed.** 80 stops against icebergs kept other keys' orders waiting for up to 33 s. 1,000 failing `fok` stops had another key's fillable stop end as `work_limit`.

**Cause.** The cap of 100,000 trades holds for each stop and not for a cascade. The allowance for failing `fok` stops was one for the whole shard, since a shard did not know keys.

**Fix.** [Each key has a share of a cascade](../shares-of-a-cascade.md), which replaces that allowance. It waits for `upgrade finalize`.

**Test.** `StopRulesTest`, and `StopTest` of funds, which has a failover during the rest.
