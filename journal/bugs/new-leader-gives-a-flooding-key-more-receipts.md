# A new leader gives a flooding key more receipts

**Found by** a model, by reading, and staged on real processes by another.

**How it showed.** With `memory_bytes` of 24 MiB, one key sent orders until it was refused as `at_capacity`, and again after the leader was killed. Of another key's 2,000 orders, 768 were then
refused. With no failover none was. A key that sent 50 was not refused. At the default limits the first key needs about a million requests a second for a minute.

**Cause.** Only the leader counts what each key was [given](../receipts.md#shares), and a new one starts at zero. The other keys then share a ninth of a ninth, until the old receipts go a minute later.

**Fix.** The counts are replicated (`ReceiptShares`). A leader logs one record for each 64 receipts of a key, so a new one lacks at most 63. 0.5.0 left this open, as the greater
risk just before a release.

| Other way out | Why not |
|---|---|
| Count the old receipts against every key | All would be refused, where now only a heavy one is |
| A smaller share in a leader's first minute | A venue with one large client would refuse it after each failover |
| Log each key's count at every filing | 100 records a second for each active key, however little it sends |

**Cost.** A fifth of a byte of log for each request marked once.

**Test.** `ReceiptShareTest`. Before the fix, the key got 817 more receipts after a failover.
