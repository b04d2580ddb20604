# The record of orders differed from what clients had been told

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** The feed showed removals of orders that had already filled, with an undocumented cause, and a ladder's removal under a negative id. It lacked the marks of an uncross and of a protection's pull, and orders' totals.
Orders that ended in a long uncross had their piece's time. Across lost archive files, a closed order was listed with the terms from before a replace.

**Cause.** `OrderEvents` reads the shard's log apart from the clients' `Reporter`, and lacked those of its rules. The search for a closed order's terms went on past a gap.

**Fix.** It has those rules now. The search gives up on terms when it passes a gap, so they are zero, as the manual says.

**Test.** `OrderEventsTest`. The marks and times were checked with the tester's scripts.
