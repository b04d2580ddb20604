# A shard's backlog was sized as if its process had no books

**Found by** reading. It has not been staged on real processes.

**Cause.** The books may take seven eighths of a matching heap, and the backlog was fitted to all of it.

**Fix.** The backlog follows what the books have left in the fullest process.

**Cost.** With full books in the default heap, a shard refuses at a backlog of about 400,000 requests in place of a million.

**Several shards.** By arithmetic, a full backlog of the largest quotes takes about an eighteenth of that room, and several times as much while a snapshot copies it. So many shards of one process, each flooded behind a giant step, could exceed it.
One sum for the process would let a stuck shard refuse the others' orders. So they now share four backlogs, and each keeps an equal part of those four whatever the others have, which bounds the sum at eight. Cancels are small, and are limited as before.

**Still open.** The backlog never falls below 65,536 requests, however little the books leave.

Funds' `PartFills`, at 64 bytes for a partly filled order, is not in its limits either. Those keep 80 bytes for each order, for a balance that it may open beyond a full table, and that covers it unless an order needs both.
The default heap is exceeded only if every table and the tapes are full, and some 28 million orders do. To count it would lower every limit by 8%, or need a heap of 28 GiB.

**Tests.** In `QuoteBacklogTest`, `theBacklogFitsWhatTheBooksHaveLeft` and `theBacklogsOfOneProcessAreBoundedTogetherAndShutNoShardOut`.
