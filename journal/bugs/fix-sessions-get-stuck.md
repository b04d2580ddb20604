# FIX sessions got stuck, with orders that they could not cancel

**Found** by a model tester that had not written the code, on running processes.

| How it showed | Cause | Fix |
|---|---|---|
| One `Text` of 512 bytes ended every later connection | The Logout did not use up the number | It does, and a copy is passed over |
| A mass status while a shard was down dropped the session every 10 s | A call that timed out was taken for funds being away | A read is refused as `results_pending`; a sync or a copy's question is asked again |
| So did an order that needed a key's 4,097th timer | The same | `at_capacity` ends a timer's call at once |
| Replacing 260,000 orders locked the session out | Aliases counted as orders | They do not |
| A reset after `cursor_expired` met the same gap | Only the connection knew that the ledger had failed | The tape says so |
| A drop copy with a backlog could not log on to a small machine | Its first block exceeded the key's room | Funds tells the room as the tape is opened, and the session stalls at half of it |
| Behind a replace that waited on a dead shard, the session went deaf | The client library holds back such a replace's acceptance until it knows the side | A FIX session is told at once |
| A drop copy's first Logon got no answer while any shard was down | It listed all the key's orders | Up to eight accounts are read one by one, which waits only for their own shards. A listing that cannot begin gets a Logout |

**Tests.** `FixHindranceTest`, `FixBacklogTest` and `FixGapTest.aResetGivesUpAGapThatTheLedgerDidNotFill`. The backlog also showed that a long block's early pieces named a start beyond their own end, which funds refuses.

**Cost.** A drop copy on a small machine stalls at half of its key's room.
