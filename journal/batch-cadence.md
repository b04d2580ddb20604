# One cadence for batches, and no waits after it

## The problem

At 2 million a second on small machines, a result took 3.5 times the floor's median. Each of its eight hops waited for the pace of its link.
Those waits bought nothing after the first, since batches were sealed several times as often as any link was written.

## How it was counted

The simulator paces links with the product's own `Pacer`, and its work is nearly free. So it shows what hops, syncs and pacing cost by themselves, to the microsecond and on any host.
`ca2a6755` has the variants behind properties, and notes how long each link held its bytes. The layout is that of `init --rate 2000000`: four partitions, six gateways, six matching machines and 40 shards,
at 2 million a second. A hop takes 0.75 ms and a sync up to 0.7. *Light* and *busy* are the paces of a loop that is under 60% and over 85% busy.

| | Result p50, light; busy, ms | Packets a second, light; busy | Entries appended a second, light; busy |
|---|---|---|---|
| No pacing, which real machines cannot afford | 8.8 | 354,000 | 803,000 |
| As it was | 11.5; 13.2 | 116,000; 84,000 | 704,000; 531,000 |
| Slack alone: a link may make up for one unused gap | 11.4 | 116,000 | 691,000 |
| A cadence alone | 11.5 | 108,000 | 351,000 |
| Matching machines in couples, alone | 11.0 | 128,000 | 695,000 |
| Couples, and feedback every 2 ms | 10.9; 12.6 | 128,000; 91,000 | 703,000; 515,000 |
| All, with a cadence of 2.5 gaps | 10.4; 12.0 | 115,000; 83,000 | 355,000; 264,000 |
| The same without slack | 10.6 | 115,000 | 360,000 |
| The same with a cadence that does not stretch with the leader's links | ; 12.9 | ; 90,000 | ; 363,000 |
| All, with 2 gaps; with 3 (kept) | 10.6; 10.4 | 121,000; 111,000 | 432,000; 302,000 |

**Wrong guess:** that the cadence alone would save the later hops' waits. It moved them to the matching machines, of which four served every gateway and partition while two served none.
Each wrote to ten links, and held a result for 0.9 to 1.3 ms. In couples each writes to five, and holds it for 0.14 to 0.23.

With one partition at 300,000 a second, a cadence of 2.5 gaps took the median from 7.2 to 7.0 ms and halved the entries. With a single client at 10,000 a second, one of 3 adds 0.14 ms and saves 30% of the packets.

## On real machines

All are single runs at 2 million a second on machines of 4 cores, which lost 5 to 60% of their time to neighbours. [Where the time goes](where-the-time-goes.md) has them in full.

The order log's commit took 9.6 ms at the median before these changes, and 3.2, 2.1 and 4.2 in three runs after them. Those ran on other machines, so **that is no proof of a gain.**
`ac5a20b83` therefore draws a variant for each 0.7 s of one run, on all machines at once. It cannot draw the couples, which all its variants have.

| Variant | p50 / p90 / p99, ms |
|---|---|
| As kept | 35.5 / 98 / 389 |
| No cadence | 35.7 / 78 / 196 |
| A cadence of 2 gaps | 38.4 / 106 / 388 |
| Every process at the light pace; at the busy one | 36.4 / 87 / 307; 36.5 / 79 / 299 |
| Clients write once a millisecond, and not every 0.4 | 35.1 / 76 / 245 |

**No variant differs by more than the noise,** and the tails are episodes of stolen time. So the millisecond that the cadence saves in the simulator does not show there. It stays because it halves the entries that every shard, gateway and leader handles.
An earlier draw (`eb6754fdb`) also had a pace 1.6 times as fast. That run collapsed as clients moved between gateways, and whether the pace set that off is not known.

**Wrong guess:** that pacing was most of the distance to the floor. By the simulator it is 2 to 3 ms of the 35. Each stage took two to eight times an idle hop, probably since loops that are 55 to 70% busy queue behind every stolen millisecond.

## A hop and a commit less

`394b5453e` has the order log take each batch straight from its leader, before it commits. That is unsafe, and so the most that any overlap of the two commits could gain.
In the simulator the median fell from 10.3 to 8.7 ms at the light pace, and from 11.6 to 9.9 at the busy one: 15%. It also moves a copy of the log onto each partition's leader, which is its busiest machine.

| To make it safe | Why not |
|---|---|
| Shards wait until the batch has committed | A dead partition then stops all others, as in [the first trial](order-log-path.md#why-the-overlap-is-not-built) |
| A later entry voids a batch that does not commit in time | A follower that is cut off may already have fed it to a shard. Only a clock could rule that out |
| The order log's copy counts as the commit, and a partition's new leader adopts it | This is sound. But every partition's election then needs a commit of the order log, and restores and the standby must adopt such batches too |

## Smaller changes

None of these was timed by itself.

- **Reno is chosen before the handshake.** BBR turns the kernel's pacing on as a connection opens, and a later change leaves it on. On loopback `ss` showed pacing rates of 30 Gbit/s or more, so nothing is gained there.
- **A follower that feeds nobody** hears of a commit with the next entries, on separate machines too. In the simulator that saves a partition's leader a seventh of its writes.
- **A shard's upkeep follows its results,** and the server of streams visits each subscription once a turn, not twice. In a profile these were 6% and 2% of a matching loop, and came before the results left.

## What stands in the way

- **Bytes to gateways.** A gateway takes all results of each partition that it serves. With two or three gateways to a partition, that is 120 to 200 MB/s in all, for 60 MB/s of results, and the largest flow in the cluster.
  By estimate, filtering by account would cost a shard 0.1 µs a request for each gateway, which is what sending the bytes costs it.
- **Packets at gateways.** Sockets and TLS are 45% of a gateway's loop. Fewer packets from clients changed no latency, as the table shows.
- **Stolen time,** which no arrangement of hops removes. Taking each stream from both replicas would hide some of it, and [doubles the bytes](small-machines.md#one-path-or-two).
