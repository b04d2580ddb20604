# A new leader gives a flooding key more receipts

**Found by** a model, by reading, and staged on real processes by another. It is open.

**How it showed.** With `memory_bytes` of 24 MiB, one key sent orders until it was refused as `at_capacity`, and again after the leader was killed. Of another key's 2,000 orders, 768 were then
refused. With no failover none was. A key that sent 50 was not refused. At the default limits the first key needs about a million requests a second for a minute.

**Cause.** Only the leader counts what each key was [given](../receipts.md#shares), and a new one starts at zero. The other keys then share a ninth of a ninth, until the old receipts go a minute later.

**Fix.** None. A refusal has no effect, and the first key still cannot take all.

| Way out | Why not |
|---|---|
| Count the old receipts against every key | All would be refused, where now only a heavy one is |
| A smaller share in a leader's first minute | A venue with one large client would refuse it after each failover |
| Log the counts, with their ages | That would work. It takes a new record and a new table, which was judged the greater risk just before a release |

**Cost.** None so far.

**Tests.** The case `new-leader-gives-a-flooding-key-more-receipts`, which is expected to fail. `OnceTest.itDoesSoAlthoughANewLeaderGivesItAShareOfWhatIsLeft` shows that a light key gets in.
