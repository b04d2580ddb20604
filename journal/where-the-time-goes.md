# Where the time goes

**Two million a second is held for ten minutes, with a standby and every answer checked. The latency is not within twice the limit:** the median is 31 to 40 ms, where the quickest chain that does no work takes 8 to 12.
A zone's loss still costs seconds, and neither 20 million accounts nor 100,000 connections kept their rate.
[What stands in the way](#what-stands-in-the-way) is at the end.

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

The columns for machines give each one's own median, among those at which that stage ends. With so few, 90% is the last but one. The slowest 1% of whole requests spent 54 ms on the way to the client, 32 in the order log and 29 on the way to the leader.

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

## Finding a layout

The next questions were also written before the machines were borrowed: which layout is quickest and keeps the rate without a zone, and what ends the collapses below?
From here on a fifth more machines were started than needed, and the noisiest given back. That helped little, since the noise moves within minutes. These runs were ended before their closing checks.

| Change | Seed | p50 / p99 | What it showed |
|---|---|---|---|
| Three partitions, nine gateways, and [batches at one cadence](order-log-path.md) | 204745951 | 44 / 292 | The order log's commit fell from 9.6 to 3.2, on other machines. But the slowest decider took 1.2 µs a request, and was 90% busy or waiting for a core |
| Four partitions with two gateways each, which their clients list first | 572995678 | 32 / 301 | Held. The tail is now on the way in and out |
| The same, with paces drawn at random | 468118408 | **Collapsed**, with no fault | 2,084 moves between gateways in 80 s, and as little as 23% of the rate |
| A client that keeps moving waits longer each time (`MoveBackoff`); a zone is cut | 209092846 | **Collapsed** to 44%, and recovered after the zone's return | 1,000 moves. By itself it is not enough: clients had toured all eight gateways in 2 s |
| Six paces and cadences, drawn in one run | 483925333 | 35 to 38 / 196 to 389 | No difference. Pacing is not the limit |
| Clients list only their partition's gateways; a zone is cut | 580506986 | 35, and 90% of the rate or more throughout | Longest gaps of 230 to 680 ms. Kept, and `init --rate` lays it out |

**The collapse** feeds itself. A client that moves to another partition's gateway makes that take twice the results, forget its recent ones, and read 120 MB a second of logs. That impairs it, so its own clients move.

**The index of orders** spent 65% of its time on one cache miss. Filling it in groups took its thread from 39 to 21% of a core, on average over the matching machines of the two tables.
The archive and the indexers now also wake without taking a loop's core. With both, a matching loop waits for a core 10% of the time, where it was 17.

## The table again

At `a8beb317`, on four partitions, eight gateways and six matching machines (124 cores), seed 160102809: 60 s, 151 million requests, every answer checked, no refusal and no violation. Twice as much time was stolen as in the first.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | Its busiest thread, as above | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Send to result** | **40** | **325** | | | | | |
| The limit: the floor's quickest chain | 7.6 | 36 | 8.4 | 11 | 20 | | |
| **To the leader, and until the seal** | **9.1** | **121** | 10 | 12 | 14 | Gateway 42 / 15 / 15 / 29, for input | Three generators and two gateways lost over a third. The senders' own lag was 49 at the p99 |
| Deciding | 1.3 | 17 | 1.2 | 1.8 | 3.0 | Decider 43 / 4 / 10 / 43, for its loop | More work: three market makers |
| The partition's commit | 3.5 | 26 | 3.5 | 5.4 | 13 | Leader's loop 34 / 13 / 13 / 40, for input. Its writer is on disk for 10 | funds-11 lost 59% |
| To the order log | 2.1 | 8.0 | 2.1 | | | | |
| The order log's commit | 3.2 | 17 | 3.1 | | 8.6 | Loop 25 / 16 / 14 / 44, for input. Its writer is on disk for 26 | order-2 lost 39% |
| To the shard | 1.9 | 7.9 | 1.9 | 2.0 | 2.2 | | |
| Matching | 0.9 | 11 | 1.1 | 1.1 | 1.2 | Loop 52 / 13 / 10 / 25, for input | |
| To the gateway | 2.8 | 18 | 3.0 | 4.0 | 4.0 | | gateway-3's loop was 85% busy or waiting for a core |
| **To the client** | **6.5** | **103** | | | | Sender 41 / 12 / 10 / 38, for input | As on the way in |

Of the 124 cores, 24 computed, 27 were in the kernel, 21 were stolen and 51 were idle. From the partition's commit to the gateway the median fell from 19 to 11 ms, and the ways in and out took that back.

## Ten minutes, with a standby

The question: does it hold for ten minutes with a standby, through a zone's loss and a planned switch? The live site had 120 cores, since settlement and the spare had two machines of 2.
The standby had the 32 noisier machines, with no added delay, and the witness was a bucket. The first try found that [a standby which fell behind never caught up](bugs/standby-never-caught-up.md).

The second, at `d580ece7` with that fix, had seed 432044735 and 630 s. All 1.3 billion requests were checked, and the new site audited, with no violation. The check ended 17 minutes after the traffic.

| | Got | Aim |
|---|---|---|
| The whole run, with its faults | 33 / 2,509 | Twice the floor: **missed** against its quickest chain, at 12 / 37. The other three had 26 to 67 / 146 to 189 |
| The median second without a fault | 31 / 134 | |
| The standby's lag, p50 / p90 / most | 30 ms; about 0.4 s; 2.0 s | |
| A zone with two leaders is cut off for 20 s | Elections after 28 and 48 ms of silence, and no refusal. Longest gap 1.3 s, and 5.8 s after the return. The p99 was over a second for 39 s | 200 ms and 1 s: **missed** |
| The same in the first try, with the order log's leader, for 15 s | Longest gap 0.5 s, and 0.7 s after the return. At least 98% of the rate in every 5 s | |
| One partition is cut off for 3 s | The median did not move. The others' gaps cannot be told from those of calm, which are 100 to 430 ms | 150 ms: **not shown** |
| Changes of leader | 19, of which ten were at no fault | None in calm: **missed** |
| The planned switch, at the full rate | 5.8 s for the command, a gap of 2.2 s, and nothing lost | |

**Thirteen seconds after the switch the new site refused orders for 50 s.** Its machines had 24 GB of disk for logs and archive together. A standby takes a backup as it starts, and an archive keeps all that follows the last one, so they filled.
The backup that would have freed them failed once, since a shard's log had been trimmed meanwhile. The second worked, and every waiting request was then answered. [Two bugs](bugs/full-disk-broke-the-backup-that-would-free-it.md) made that longer.

## 20 million accounts and 2,000 pairs

**The rate was not held.** This ran at `a8beb317` on the machines of the second table, for 240 s, with no standby and no fault (seed 248920630). It kept up for 100 s, and answered 1.89 million a second in all, at 276 / 13,656 ms, with 27 million refusals.
Its 514 million requests and its audit had no violation. Funding took about 5 minutes, and the closing checks 8.

The two busiest deciders were at 70 and 74%, where the busiest had been at 58. The machines of the busiest shard's twins lost 28 and 52% of their time, and leaders changed 19 times. The run cannot tell the larger state from the stolen time.

## The manual's eleven machines

At 300,000 a second, while the ten minutes ran on other machines. Each passed its closing checks, with no refusal.

| | Seed | Seconds | p50 / p99 | Changes of leader in calm | The leader's zone is cut: gap; slow for |
|---|---|---|---|---|---|
| The floor, before and after | | 20 | 18 / 50; 17 / 71 | | |
| `9df69a14` | 976327729 | 660 | 14 / 64 | Two in ten minutes | 118 ms, and then 142; 4.4 s |
| 0.6.0 | 186629750 | 130 | 12 / 58 | None in 105 s | 214 ms; 0.8 s |
| `9df69a14` with `--spin`, not checked to the end | | 50 | 16 / 58 | | |

Both releases are under 1.3 times this floor, which only shows that a floor on such machines is no bound: it cannot pass over a slow machine, as the cluster does. No gain over 0.6.0 shows in calm.
The gap is near its aim of 120 ms, and the slow spell misses its 0.5 s.

## 100,000 connections

**Missed.** These machines let a process open 20,000 files, so there were eight gateways of 4 cores in place of four, and ten generators. Half of the connections were WebSockets, all had TLS, and the build was `a8beb317`.

- All connected, at 2.1 GiB for a gateway with 12,500. But the ramp to 300,000 a second stopped at 225,000, and then fell to between 46,000 and 95,000 for most of a minute (seed 151057640). So the kill of a gateway, which came later, shows nothing.
- Nearly every request is a packet. A gateway took 28,000 to 52,000 segments a second, had under half a core idle, and its threads waited for one for 30 to 45% of the time. The senders were saturated too. Funds was at about 20%.
- That run, and a second for 100,000 a second, ended when one of `bench`'s WebSockets was [told `session_taken`](bugs/abandoned-logon-takes-a-websockets-session.md). The second had yet to send an order. Neither reached its closing checks.

## What stands in the way

1. **Stolen time.** A tenth to a sixth of all cores is stolen, and single machines lose 60% for minutes. Inside the cluster a slow copy is passed over. A generator has no twin, and a partition's second gateway cannot take its first one's load cheaply. The slowest 1% spend 208 of their 247 ms on those two ways.
2. **Packets.** More cores are in the kernel than compute, and half are idle. Six paces gave the same median, and so did spinning at 300,000. An idle hop takes about 1 ms here, and a result takes eight.
3. **A gateway's loop,** at 57% for 250,000 a second. Without a zone one carries 500,000, at 70% before anything is stolen. Three for each partition would give slack, for 16 more cores.
4. **The check of the busiest pair** is one thread, which took 0.4 to 0.6 of the rate. Its profile is flat, and mostly misses in hash maps.

A thousand machines were not tried, and 250 namespaces were not run again.

## The questions for the release

Each was written before its machines were borrowed.

1. **On the manual's eleven machines at 300,000 a second, how does the release compare with the floor and with 0.6.0, how often do leaders change in ten calm minutes, and what do a zone's loss and return cost?**
   One host has no tunnel, no stolen time and no real zones. It takes the eleven and a twelfth for `bench`, and both releases run on the same ones in turn.
2. **Does a venue of 1,000 machines trade, survive kills and a cut, and pass the replay storm within 15 s, and what grows faster than their number?**
   One host holds a quarter of them, and its storm only shows how 32 cores start 220 JVMs. The scripts are first tried with 1,000 processes on 32 machines, since a mistake on 1,000 costs eight times as much.
   Before that, 250 namespaces must pass. They overloaded the shared development host, so they take one borrowed machine of 32 cores.
   The provider refused clusters of more than 500 machines, so the question is put to 500.
3. **At 2 million a second on the layout of `init --rate`, with a standby: what do a zone's loss and return cost now, do the other accounts notice a partition's loss, and does the venue still collapse when clients list every gateway?**
   It takes that layout twice, ten generators, three checkers and a director. A short run with both cuts comes first, and then the ten minutes.
4. **Do 100,000 connections carry 300,000 a second, and come back after a gateway's kill?** One host cannot generate them. It takes eight gateways, since a process here may open 20,000 files.
