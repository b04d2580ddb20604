# Deep books on one shard after another ran matching out of memory

Found by a model tester that had not written the code, who rested and cancelled 700,000 orders on eight pairs in turn.

**How it showed.** Both twins died of `OutOfMemoryError`, again at every restart, although never more than half of the limit of orders was open.

**Cause.** Funds limited the orders that are open now to what one process could hold. But each shard's tables keep their largest size, so a process needs the sum of its shards' peaks.

**Fix.** Each twin reports how many places for orders it has made. Funds counts its open orders by shard, and `BookRoom` admits one that can rest if its shard has a place
free, or if every process with that shard has room for one more. A twin moves only to a process that can hold it beside its own.

**Not taken.** Freeing empty chunks fails as soon as one order in 4,096 stays. Compacting a book changes its pages, which the twins compare, and would need a bounded step of its own in the rules.

**Cost.** The memory is never given back, so such a process's shards stay at their peaks until it gets more heap or fewer shards. Loading a funds snapshot reads the table
of orders once more. The report of memory between processes has one more field.

**Test.** `CapacityTest.aShardUsesItsPlacesAgainButMakesNoMoreThanItsProcessHolds` and `ClusterMemoryTest.butNotIfItsOwnShardsHaveKeptTheRoom`.
