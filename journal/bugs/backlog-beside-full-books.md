# A shard's backlog was sized as if its process had no books

**Found by** reading. It has not been staged on real processes.

**Cause.** The books may take seven eighths of a matching heap, and the backlog was fitted to all of it.

**Fix.** The backlog follows what the books have left in the fullest process.

**Cost.** With full books in the default heap, a shard refuses at a backlog of about 400,000 requests in place of a million.

**Still open.** The room is for one shard's backlog of the largest requests, or for some forty of usual ones, and it never falls below 65,536 requests. Several shards that are each flooded with the largest behind a giant step can exceed it.
One sum for the process would let a stuck shard refuse the others' orders.

Funds' `PartFills`, at 64 bytes for a partly filled order, is not in its limits either. Those keep 80 bytes for each order, for a balance that it may open beyond a full table, and that covers it unless an order needs both.
The default heap is exceeded only if every table and the tapes are full, and some 28 million orders do. To count it would lower every limit by 8%, or need a heap of 28 GiB.

**Test.** `QuoteBacklogTest.theBacklogFitsWhatTheBooksHaveLeft`.
