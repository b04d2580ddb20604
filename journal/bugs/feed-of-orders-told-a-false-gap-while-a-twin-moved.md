# The feed of orders told a false gap while a twin moved

**How it showed.** During `shard balance`, `/v1/orders/feed` gave a `gap` and skipped 23 events of one pair, although nothing was lost.
The read fell in the 0.8 s in which the new twin had a snapshot, and was still copying its log. A model tester that recorded clients under faults saw it once.

**Cause.** A twin may pass over missing entries only if `Store.confirmsLack` says that no other twin has them. That asked only about the archive, with a test
that is meant for a verified log. A new twin's log starts at zero and is one hole, so its empty archive seemed complete, and the hole counted as confirmed.
The list of closed orders had the same fault.

**Fix.** A lack is confirmed only if all of these hold. Otherwise the search fails, and the other twin is asked.

| Condition | What it rules out |
|---|---|
| The log is verified | A new twin, or one that is repairing its log |
| Each missing position lies before the log's start | Damage that no check has found yet, on a venue that keeps no record of orders |
| Every retired twin that has offered its copy has said where its record starts | After two moves, only that twin may have the older entries |
| The first and third held before the search too, and the log was not replaced | A search that met a hole which was filled before its answer left |

Only the first was seen to fail. The others were found by reading.

Searches of the ledger pass over a gap only where the stamps after it prove that nothing wanted lies in it. `history` asks each funds member for what the others lacked.

**Test.** `FalseGapTest` asks a moving twin every 5 ms. Without the fix, both the feed and the closed orders had a gap.
