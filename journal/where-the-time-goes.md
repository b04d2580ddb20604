# Where the time goes

**Two million a second is held for ten minutes, with a standby and every answer checked, but only with scheduled backups off. The latency is not within twice the limit:** the median is 31 to 46 ms, where the quickest chain that does no work takes 8 to 12.
A zone's loss costs a gap of 0.6 s. A venue of 500 machines trades and passes the replay storm. Neither 20 million accounts nor 100,000 connections kept their rate.
[The release's runs](#the-releases-runs) and [what stands in the way](#what-stands-in-the-way) are at the end.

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

## The release's runs

Each question was written before its machines were borrowed. Every figure is from one run, and none is of the release's last commit. They took 527 core-hours.

1. **On the manual's eleven machines at 300,000 a second, how does the release compare with the floor and with 0.6.0, how often do leaders change in ten calm minutes, and what do a zone's loss and return cost?**
   One host has no tunnel, no stolen time and no real zones. It takes the eleven and a twelfth for `bench`, and both releases run on the same ones in turn.
2. **Does a venue of 1,000 machines trade, survive kills and a cut, and pass the replay storm within 15 s, and what grows faster than their number?**
   One host holds a quarter of them, and its storm only shows how 32 cores start 220 JVMs. The scripts are first tried with 1,000 processes on 32 machines, since a mistake on 1,000 costs eight times as much.
   Before that, 250 namespaces must pass. They overloaded the shared development host, so they take one borrowed machine of 32 cores.
   The provider refused clusters of more than 500 machines, so the question is put to 500.
3. **At 2 million a second on the layout of `init --rate`, with a standby: what do a zone's loss and return cost now, do the other accounts notice a partition's loss, and does the venue still collapse when clients list every gateway?**
   It takes that layout twice, ten generators, three checkers and a director. A short run with both cuts comes first, and then the ten minutes.
4. **Do 100,000 connections carry 300,000 a second, and come back after a gateway's kill?** One host cannot generate them. It takes eight gateways, since a process here may open 20,000 files.

### Eleven machines

Each build ran for 800 s: ten calm minutes, and then four cuts of a zone for 15 s. Both passed their checks, with no refusal.

| | Seed | p50 / p99, cuts included | Changes of leader in calm | Longest gap when the leader's zone is cut | At its return |
|---|---|---|---|---|---|
| `8230a284` | 320086949 | 14 / 56 | Three: an election after 44 ms of silence, and two hand-overs | 82; 65; 128; 72 | 64; 255; 101; 45 |
| 0.6.0 | 538697046 | 14 / 143 | One hand-over | 236; 201; 275. One cut missed the leader | 35; 138; 147 |
| The floor, before and after each | | 9 / 52, 18 / 56; 20 / 74, 9 / 50 | | | |

- **The median is 0.8 to 1.6 times the floor, and the p99 1.0 to 1.1,** for an aim of 1.3. The floor itself moved twofold within minutes, so the aim is neither shown nor missed. 0.6.0's p99 comes from a few bad seconds in calm, and is no gain to claim. Other machines were busy with a rehearsal for the first half of its run.
- **A zone's loss meets 120 ms in three cuts of four.** No second's median passed 20 ms at a cut, and a calm 5 s has a longest gap of 65 at the median.
- **A return cost more than any cut, once.** A second after it, the leader was found to have a slow disk and handed over, while the returned member was catching up. The other three returns moved no lead.
- **Calm has elections,** more than in 0.6.0, where the aim is none. These machines stand still for over 40 ms.

### 500 machines

**1,000 machines were not run.** First, 250 namespaces passed with no violation (seed 758714381). Their start took 110 s and their storm 72, both bound by the 32 cores.
A rehearsal with 1,000 processes on 32 machines, which it overloaded, also traded with no violation (204551512).

The run, at `cbf9d63d`'s code with default settings, had 470 matching machines of one core for 235 shards, and 960 pairs. The 22 relays and settlement had two cores, and funds, the gateways and the spare four. `bench` ran on the spare's machine.
It sent 100,000 a second for 200 s with `--chaos-checks` (781741131). There was no violation in 21 million requests, and the audit passed. A calm second had a p50 of about 25 ms and a p99 of 55, and gaps of 85 to 313.

| | Longest gap, ms | Refusals |
|---|---|---|
| Kills: the leader; a gateway; a relay and nine matching processes; a settlement twin | 217; 135; 267; 150 | None |
| A zone of 168 machines, without the leader, is cut off for about 20 s; it returns | 366; 900 | None |
| **All 470 matching processes are killed and started.** Half were live after 6.1 s, and **the last after 10.2**, for a limit of 15. No book was deep | 9,656 | 2 million |

**The peak of 300,000 a second is not shown there** (466872901). It was carried for 12 s, and then fell by half, with `bench`'s own checker at 97% of a core and its senders waiting for it. That machine was too small. A second storm in that run took 9.3 s, with no violation.

What grew faster than the machines:

| | |
|---|---|
| A member's count of the matching processes' memory | With their square: half of its loop's work at 1,000 processes. [Fixed](bugs/funds-counted-every-shard-for-every-process.md) before the run, whose leader's profile no longer shows it |
| Choosing a process for a twin | With their square too, and it caused all five of the run's needless elections. [Fixed](bugs/replacing-a-twin-stalled-the-leader.md) afterwards |
| What a zone's loss takes with it | [Other zones' relays](bugs/a-zones-loss-took-other-zones-relays.md). Fixed before the run |
| Links, when relays are starved | In the rehearsal each member had 500 sockets, since links then go directly. In the run it had 59 |
| The chance that an audit is overtaken | Among hundreds of copies one is always moving or trimming. It started again twice, of the three times that it may |

The rest grew with the machines or more slowly. An idle matching process takes 9% of a core, 150 MiB and 430 packets a second. At 100,000 a second, the loops of the leader and the gateways are 61 to 66% busy, which is more than eleven machines need for 300,000.

### Two million a second

The layout was that of `init --rate 2000000`, with ten generators of 6 cores. Clients listed all gateways, and [kept to their own](dedicated-gateways.md). **That collapse did not come back** in three runs with a zone's loss.

| Run | Seed | Seconds | p50 / p99 | The floor's four chains | |
|---|---|---|---|---|---|
| `fe4bbca9`, 122 cores, a backup every two minutes, no standby | 409782641 | 100 | 62 / 14,418 | | Ended before its closing checks |
| The same with a standby | 928892049 | 630 | 59 / 24,003 | 16 to 36 / 66 to 120 | **Failed:** trading stopped twice, and the switch was refused |
| `a706d3e1`, 128 cores, no backups, with a standby | 393825766 | 630 | 45 / 2,353 | 9 to 58 / 33 to 132 | Held. 1.3 billion requests were checked and the new site audited, with no violation |

**The failed run.** The short interval was meant to keep the archives within the machines' 24 GB, and was a mistake.

- A backup at this rate copies about 10 GB of logs, and took eight and a half minutes. Nothing is trimmed meanwhile, so the order log filled its budget in 287 s, and all orders were refused for 18 s. A matching process did the same later, for about 40 s, while its twins were moving.
  `82413c4d` now ends the hold sooner, and has not run on machines. **No run shows that a backup at this rate finishes without harm.**
- The standby's settlement twins filled their own disks with backups, and stopped. So it could not be promoted. That is not fixed.
- Twins of degraded machines were moved, to a spare and a settlement machine of only 2 cores among others, which added load. The spare must be as large as a matching machine, as `init --rate` has it.
- Its 1.26 billion requests had no wrong answer. `bench` still failed, since its audit gave up a second before a moved twin had copied its 5 GB of log. The audit passed when it was run by hand.

**Refusals after a zone's return.** In both runs with backups, one or two partitions were refused `overloaded`, or fell to half their rate, for about 16 s from 8 s after the return. The run without backups had none of that.
The cause is not known. By reading, a leader's feedback that is 200 ms behind counts as a replay, and then shares one piece a turn with every consumer that has been away, on a matching loop that is saturated. `3ab6dfc8` exempts it. That was never run, and is not in the release.

**The run that held** is not the target's run as asked, since it had 128 cores and no backups.

| | Got | Aim |
|---|---|---|
| The median second of the first five minutes | 46 / 151 | Twice the floor: **missed,** at five times its quickest median |
| The standby's lag | 28 to 36 ms at the median, and 4.9 s at most | |
| A zone with two leaders is cut off for 15 s | Elections after 24 and 41 ms of silence, and no refusal. The longest gap was 607 ms in one partition, and 316 in the others. The p99 stayed high for 18 s | 200 ms and 1 s: **missed** |
| It returns | A gap of 328 ms, and no lead moved for 16 s. It was 5.8 s before `704845eb` | |
| A partition is cut off for 4 s, twice: the others' longest gap | 234 and 425 ms, with no refusal. In the seconds before, it was 357 and 290 | 150 ms: **missed,** as it is with no fault |
| Changes of leader in five calm minutes | 13 | None: **missed** |
| The planned switch, at the full rate | 4.7 s for the command, a gap of 3.3 s, 21,000 refusals, and nothing lost. The p99 was still over 2 s when the run ended, 25 s later | |

In calm, 23 of the 128 cores computed, 28 were in the kernel, 23 were stolen and 53 were idle. The six matching loops ran for 59 to 74% of the time, and waited for a core for another 7 to 19.

### 100,000 connections again

**Missed.** At `a706d3e1`, with eight gateways of 8 cores, the small layout's other machines, TLS, and half of the connections WebSockets. All connected within 40 s, and a gateway took 2 GiB for about 15,500 sockets, standby connections included.

| Offered | Seed | |
|---|---|---|
| 150,000 a second | 133598026 | Held for 50 s at 21 / 130 ms, for a limit of 15. A gateway was killed: the longest gap was 1.4 s, and **all were back after 1.2 s**, for a limit of 3. No refusal or violation. 1,063 requests were rejected, which the checker accepted and which is not explained |
| 300,000 a second | 410297534 | Reached, and then **it collapsed with no fault**, to under 60,000 a second with gaps of 30 s. Not checked: `bench` ended when a WebSocket was told of a `gap` |

The funds leader gave way first. On its 4 cores, its loop ran for 69% of the time and waited for a core for 22, and its decider for 65 and 16. Once a backlog had grown for half a minute, the lead moved four times in 9 s, and clients dialled again faster than gateways shook hands.
The gateways then reached the 20,000 open files that these machines allow. Even before that, each took 60,000 to 80,000 packets a second, and the one thread of its tunnel was over 70% busy. Funds on 8 cores was not tried.

## What stands in the way

1. **Stolen time.** A tenth to a sixth of all cores is stolen, and single machines lose 60% for minutes. Inside the cluster a slow copy is passed over. A generator has no twin, and a partition's second gateway cannot take its first one's load cheaply. The slowest 1% spend 208 of their 247 ms on those two ways.
2. **Packets.** More cores are in the kernel than compute, and half are idle. Six paces gave the same median, and so did spinning at 300,000. An idle hop takes about 1 ms here, and a result takes eight.
3. **A gateway's loop,** at 57% for 250,000 a second. Without a zone one carries 500,000, at 70% before anything is stolen. Three for each partition would give slack, for 16 more cores.
4. **The check of the busiest pair** is one thread, which took 0.4 to 0.7 of the rate. Its profile is flat, and mostly misses in hash maps.
5. **The matching loops** have no slack for a twin's catching up or a backup, and a twin on a machine that loses a third of its time falls seconds behind. Eight or nine matching machines were not tried.
6. **A backup copies gigabytes of logs, and holds them meanwhile.** At 2 million a second it takes longer than the order log's disk budget lasts.
