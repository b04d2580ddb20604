# Failed quotes ran both twins out of memory

**Found by** a model tester that had not written the code, on real processes with heaps of 256 MiB, paused as a large uncross began.

**How it showed.** Funds took 240,000 quotes of 1.2 KB that failed as `overflow`. Both twins ended with `OutOfMemoryError`, and again at the next start.

**Cause.** A failed quote counted as a cancel, of which two million may wait, but kept its levels. What waits behind a giant step is in the shard's heap, and the backlog did not follow that heap.

**Fix.** A failed or outdated quote is refused once the shard's backlog has reached that for quotes, unless it is the first to pull a ladder. The backlog is lowered to one request for each 4 KiB of the smallest matching heap.
A first try allowed four times as many there, and 39 MB of quotes still ended the twins. By reading, that is because a snapshot copies what waits several times.
Dropping the levels would have taken what was asked for out of `history`, and out of the check that a copy is the same request.

**Cost.** A matching heap under 4 GiB, or more than three partitions with the default one, has a shorter backlog, and so refuses sooner in a burst.

**Not covered.** See [a backlog beside full books](backlog-beside-full-books.md).

**Test.** `QuoteBacklogTest.quotesThatFailOrAreOutdatedTakeAQuotesRoomUnlessTheyPullALadder` and `theBacklogFitsASmallHeap`.
