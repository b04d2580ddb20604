# Where the time goes

## The question

Written before any machine was borrowed. One host cannot answer it: its packets are nearly free, its links are not paced, and 32 cores do not hold the cluster and its generators.

**At 2 million requests a second on 120 cores in three zones, with TLS: where does a request's time go, what are the machines doing meanwhile, and what do a zone's loss and a partition's cost?**
The smallest cluster that answers it is the one that `init --rate 2000000` lays out, 30 machines, with 8 generators and a checker.

## The method

`bench --generators 8 --rate 2000000 --ramp --warmup 20 --stages` follows requests from hop to hop, and `verify/machine-times` reads the kernel's counters on each machine every second.
The machines are virtual, with 4 cores each. Their traffic passes through a tunnel that runs on those cores, their processors differ up to twofold, and neighbours take time from them (*stolen*). Each figure is one run.

The *floor* is a C program that passes 40-byte messages over the same machines, at the same rate, and does no work. It ran as four chains, one through each partition.

## The first table

At `cf474bdd`, seed 369100501: 50 s, 131 million requests, every answer checked, no refusal and no violation. Times are in ms.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | Its busiest thread: computing / kernel / awaits a core / asleep, % | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Send to result** | **40** | **152** | | | | | |
| The limit: the floor's quickest chain, six hops and two syncs | 7.7 | 18 | 10 | 34 | 36 | | Stolen time: the slow chains cross the machines that lost a quarter or more |
| The same over the order log's eight hops | 15 | 56 | 17 | 37 | 42 | | |
| To the leader, and until the seal | 3.7 | 38 | 2.7 | 3.9 | 8.5 | Gateway 54 / 15 / 10 / 21, for input | More work on a slower processor: funds-8 has three market makers |
| Deciding | 0.6 | 7.0 | 0.6 | 0.6 | 1.4 | Decider 40 / 5 / 10 / 45, for its loop | The same |
| The partition's commit | 2.2 | 9.8 | 2.3 | 3.7 | 5.1 | Leader's loop 38 / 18 / 14 / 30, for input. Log writers are on disk for 12 to 15 | funds-0 lost 26% to neighbours |
| To the order log | 3.1 | 21 | 2.5 | | 5.8 | | order-1 lost 22% |
| **The order log's commit** | **9.6** | **51** | 9.3 | | 10.3 | Loop 29 / 16 / 12 / 43, for input. Its writer is on disk for 25 | All three were slow: each writes 84 MB a second, half of it to its archive, and syncs only 400 to 750 times |
| To the shard | 3.5 | 16 | 3.3 | 4.1 | 4.3 | | Waiting for a loop that is busy or has no core |
| Matching | 1.4 | 18 | 1.7 | 2.3 | 2.3 | Loop 47 / 12 / 17 / 23, for input | The busiest pair, and a machine that lost 46% |
| To the gateway | 1.8 | 7.9 | 2.0 | 2.0 | 3.8 | | gateway-4's loop was 95% busy or waiting for a core |
| **To the client** | **6.1** | **76** | | | | Sender 50 / 10 / 9 / 30, for input | Generators that lost up to 49%, and the gateways' long turns |

The columns for machines give each one's own median, among those at which that stage ends. The slowest 1% of whole requests spent 54 ms on the way to the client, 32 in the order log and 29 on the way to the leader.

Of the 120 cores, 24 computed, 27 were in the kernel or the tunnel's system calls, 10 were stolen and 58 were idle. So a request costs 25 µs, and half of that is packets, wake-ups and syncs.
**The machines mostly wait, and for each other:** a hop takes 2 to 4 ms where an idle one takes 1, since each loop paces its writes and shares four cores with the tunnel. The median is 5.2 times the limit.

The order log handed over once in the 50 s. From its start until then, about three minutes, the cluster had six hand-overs, none of them for a fault.

### Cuts

On the same machines (seed 381256318), which by then lost up to 60% and had a median of 180 ms before any fault. The run was ended before its closing checks, with no violation so far.

| | What happened |
|---|---|
| The zone with the order log's leader and a partition's is cut off for 12 s | New leaders after 0.07 and 0.16 s. But only 43% of the rate was answered until the zone returned, with gaps of up to 6 s |
| One partition is cut off for 8 s | The others had no refusal. Their gaps cannot be told from the backlog's |

All clients of a lost gateway went to the next one, whose loop was then saturated. Each gateway also took half of all results, since six gateways do not divide among four partitions.
Healthy members called themselves sick for 2.5 s, because their links to the lost zone were cut, and the order log's new leader handed over again for that.

## Which layout?

The second question, again written first: **on the quieter of the machines to be had, which division of 120 cores among partitions, gateways and matching gives the lowest latency at 2 million a second, and keeps the rate without a zone?**

The third: **do clients that wait longer before they move end the collapse below, and what do the cuts cost then?**

The last: **does it hold for ten minutes with a standby, through a zone's loss and a planned switch, with every answer checked? And what do the manual's eleven machines give beside the floor and 0.6.0?**
