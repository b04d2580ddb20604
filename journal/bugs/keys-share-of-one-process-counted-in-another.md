# A key's orders in one matching process counted against its share of another

**Found by** a model, by reading. It was staged on the funds machine, and not on real processes.

**How it showed.** A key had its share of one process. Its first order for another, which other keys had filled to seven eighths, was refused as `at_capacity`. That takes small matching heaps, and orders that are tracked or expire.

**Cause.** `OrderShares` knew only what a key was charged for in all, and held that against the room of each process.

**Fix.** It also counts by shard, and adds up the shards of the process. The counts are not stored: a load makes them again, in its pass over the orders. No log or snapshot changes.

**Cost.** One more lookup when a charged order begins, ends or is loaded.

**Test.** `CapacityTest.aKeysOrdersInOneMatchingProcessTakeNoneOfItsShareOfAnother`.
