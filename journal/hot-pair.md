# Room for a hot pair

One pair with a fifth of the traffic was among the limits at 4 million requests a second. Its shard had processes of its own only if
the pair was listed first, in a cluster with several partitions and eight matching processes. A listing that turns out busy got nothing.

| Option | For | Against |
|---|---|---|
| Move the pair to an empty shard | Parts two hot pairs that share a shard | The book, `pair_seq` and `trade_seq` must cross from one log to another at a logged point. Tickets and stakes in funds, clients' cursors and settlement's checks are all by shard. It needs a pause of that pair, or a hold in funds |
| Move the hot shard's twins to idle processes | Two moves, however many neighbours | Needs two idle processes. The new twin must copy the largest book and catch up with the busiest stream, in a JVM that has compiled nothing |
| **Move its neighbours away** | The hot twins are never touched, and stay warm. Needs no idle process | Up to 52 moves in `small`; one or two in `venue` |
| A thread for the shard within its process | No move | Sockets and the log's serving stay shared, and a machine of two cores has no core to give |

The third was built, with the second only where it alone can help: when the twin's host has other work and an unused host is to be had.
These were compared by reasoning, and only this one was measured. No log changes, so the sequence numbers cannot break, and a move
already kept two whole twins throughout. The shard's other pairs stay. With 400 pairs by Zipf's law, the nine beside the busiest have
about 1% of the traffic.

In `small` at 150,000 requests a second, on a crowded host, isolating the busiest shard took 12 s with no refusal. Its two processes went
from 99% of a core each to 56% and 9%, and the other two from 98% and 2% to 78% and 50%. The first figures may include the end of warming up.

## A command, and not a detector

The leader could watch each shard's rate. But clearing two processes loads the others, and in `small` uses up the spare. A rule that does
so by itself needs thresholds for each size of machine, and `quiet-pair` traffic, whose hot pair changes every two seconds, would have it
chase. So the operator decides, and the leader does the rest.

A loop of `shard move` in the command would have been shorter still. It fails later: the replacement of a lost twin picks the least
loaded process, which is exactly the one that was cleared. So the wish is in the placement, and the leader restores it after any failure.
