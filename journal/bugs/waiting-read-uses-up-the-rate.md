# A read that waited for a dead shard used up its key's rate

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With a shard down, a key that may make 10 calls a second asked for closed orders four times. Those reads, and its reads of balances, got 429.

**Cause.** A read that is put off as `results_pending` is sent again after 20 ms, and funds counted every copy as a call.

**Fix.** The leader remembers, by connection and call id, the last 16,384 reads that it has put off or has left to a gateway's search (`PaidReads`). Their copies have a rate of their own, as large as the key's.
Beyond that they are put off again, and not refused.

**Not taken.** A refund: funds never hears that a gateway's search has failed, and copies would have no bound.

**Cost.** Up to 2 MB on a leader. A client that reuses call ids can make twice its rate of reads. A read counts once more after a failover or a reconnect.

**Test.** `PutOffReadsTest`.
