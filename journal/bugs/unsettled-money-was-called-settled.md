# Money that the ledger lacked was called settled, and could be withdrawn

Found by a model tester that had not written the code, with both settlement twins paused.

**How it showed.** A deposit showed `unsettled` 0. An account that spent its 100 settled EUR and then earned 100 could withdraw those proceeds.
No money was lost, since the ledger later took everything in order.

**Cause.** `unsettled` counted trades alone, and a withdrawal looked only at that net figure, in which a payment hides as much of the proceeds.

**Fix.** From the rules of 0.5.0, transfers and reversals count as unsettled too, and their ledger postings come back like those of trades.
Each balance also keeps its unsettled *credits*, which no payment lessens, and a withdrawal may take `available` less those. Postings are
therefore summed by sign. In a chunk that mixes deposits and withdrawals, each row that moves money starts the 2 seconds again, unless they have run out and the ledger still lacks the chunk's earlier rows.

What an earlier release left on its way to the ledger was never counted so. When the rules begin, funds notes how many movements each lane has
made, and settles that many in the old way. The reducer ends its sums at that place. The audit follows the same count.

The first version guarded those earlier proceeds by the net `unsettled` alone. A second model tester withdrew them in steps, since each withdrawal now lowers that figure.
So the amounts that are unsettled when the rules begin are kept apart, until the ledger has them.

**Not taken.** Holding every withdrawal until settlement has caught up needs no new state, but would stop those of money that settled long ago.

**Cost.** 8 bytes for each balance, so the largest heap is 25 GiB and not 24. One more row is written for each credit, and the funds log has a
posting for each transfer, and up to two for a busy balance where it had one. Speed was not measured. A deposit cannot be withdrawn until it is in the ledger.

**Test.** `UnsettledTest`. Every story of funds now also ends by checking that all that is available can be withdrawn.
