# Where the time goes through FIX

**On the manual's eleven machines FIX now carries 300,000 a second, where it carried 190,000, but at over ten times binary's latency. With every API at the peak, a gateway's loss still leaves a backlog that does not go.** Both are misses.
100,000 connections, which collapsed, now keep the rate through a gateway's kill. [The table again](#the-table-again) and [what stands in the way](#what-stands-in-the-way) are at the end.

## The questions

Each was written before its machines were borrowed. One host cannot answer them: its packets are nearly free, it has no TLS, its processes share one disk, and its senders take the venue's cores.

1. **On the manual's eleven machines of 4 cores, at 300,000 a second: which threads keep FIX from the rate and from binary's latency, and what keeps a backlog standing after a gateway is lost under every API?**
   It takes the eleven, five generators of 4 cores, and a director of 8 that checks.
2. **After the first gains, do those two hold, and what gives way first with 100,000 connections?**
   The crowd takes a second venue beside the first: eight gateways of 8 cores, since a process here may open 20,000 files, nine other machines of 4, ten generators and a director.
3. **Do a gateway's new priorities, shedding and compiler options help on full machines, or harm?** None of them shows on a host with idle cores. The eleven are enough.
4. **What does the release carry:** on the eleven, through one gateway, with the crowd, and on the layouts that `init --rate` now gives for FIX and for all APIs? Those layouts take a third venue, of up to 14 machines. The crowd gets twenty generators, since ten were near their limit.

## The method

The machines are virtual, in three zones, with TLS and default settings. Their packets pass through a tunnel on their own cores, and neighbours take time from them (*stolen*). Each figure is one run.
Five [generators](sound-generator.md) send 300,000 a second for 2 million accounts, from ten threads, after a warm-up of 20 s with `--ramp`. One API alone has ten connections, one for each market maker.
`verify/machine-times` reads the kernel's counters every second. `bench --stages` follows only binary requests, so FIX is judged by its threads.
A gateway is *lost* as a machine that loses power is: it is cut off and killed without closing a connection, and starts again 8 s later.

## The first table

At `e0108ddf4`, whose speed is 0.7.0's. Every answer was checked, with no violation. Times are in ms.

| | Seed | Answered a second | p50 / p99 | |
|---|---|---|---|---|
| Binary | 286380045 | All | 9.3 / 23 | |
| FIX | 731441139 | 190,000 | Seconds | The limit is binary's path and one more commit, about 12 / 30 |
| All APIs, before the fault | 550426488 | All | 37 / 400 in the median second | Gaps of up to 860 |
| The same, after a gateway's loss | | 240,000 | | The backlog grew until the traffic ended, 45 s later. No client went back to the gateway that had returned |

Binary, stage by stage. The columns for machines give each one's own median, and with two or three of them 90% is the last.

| | Typical | Slowest 1% | Half of the machines | The last | Its busiest thread: computing / kernel / awaits a core / asleep, % | Why the last was last |
|---|---|---|---|---|---|---|
| To the leader, and until the seal | 2.8 | 7.8 | | | Gateway's loop 38 / 18 / 18 / 26, for input | |
| Deciding | 0.2 | 2.7 | | | Decider 35 / 6 / 12 / 47, for its loop | |
| The commit | 1.5 | 6.5 | 1.4 | 2.2 | Leader's loop 36 / 21 / 13 / 30, for input. Its writer is on disk for 12 | funds-0 lost 41% to neighbours |
| To the shard | 1.0 | 2.8 | 0.9 | 1.0 | | |
| Matching | 0.2 | 1.1 | 0.2 | 0.3 | Loop 43 / 8 / 1 / 48, for input | More work: the busiest pair |
| To the gateway | 1.1 | 2.7 | 1.1 | 1.2 | | |
| To the client | 2.0 | 9.9 | | | Sender 22 / 30 / 6 / 42, for input | |

The threads under the text APIs, in % of a core:

| | Computing | Kernel | Awaits a core | Asleep | For one request | Idle cores beside it |
|---|---|---|---|---|---|---|
| **FIX alone: each gateway's one FIX thread** | 87 | 9 | 4 | 0 | 10 µs | 1.8 |
| The gateway's loop | 27 | 4 | 4 | 65, for input | 3.3 µs | |
| The leader's decider | 51 | 4 | 10 | 34, for its loop | 2.9 µs | 1.5 |
| The leader's loop | 28 | 14 | 13 | 45, for input | 2.2 µs | |
| The leader's snapshots; its archiver | 19; 3 | 4; 12 | 10; 11 | | 2 µs, and 560 bytes on disk | |
| **All APIs, before the fault: a gateway's HTTP thread,** which also serves WebSockets | 44 | 13 | 40 | 3 | | 0.7 |
| Its FIX thread | 40 | 8 | 43 | 10 | 16 µs | |
| Its loop | 30 | 9 | 46 | 15 | 2.6 µs | |

**Through FIX one thread was the limit. With all APIs the whole gateway was:** it spent 1.5 cores computing, and 1.5 in the kernel on 90,000 segments a second each way.

### More threads alone made it worse

`dfec20f81` gave each gateway three FIX threads, and nothing cheaper. On the same machines it answered 140,000 to 165,000 a second in a new venue's first minute (617372124), and 200,000 to 235,000 in a second run (410690576, ended before its closing checks).

- The optimising compiler ran without a pause for the first 25 to 45 s, since the warm-up had left the FIX path cold. It used to have an idle core for that.
- A request cost 15 µs on three threads, where it was 10 on one, and the machine had 0.3 cores idle.
- At 215,000 a second the decider ran for 73% of the time, and waited for a core for another 11.

## After the first gains

At `1b1ce2246`, on other machines. It has a shorter way for FIX's usual requests, paced API threads, a cheaper decider, and clients that resend nothing over a live connection.

| | Seed | Answered a second | p50 / p99 | |
|---|---|---|---|---|
| FIX | 170399316 | 160,000 for 20 s, and then 245,000 | Seconds | Both gateways were full. A request cost their FIX threads 12.5 µs, and the decider 2.5. The compiler still took over half a core, for 25 s on one and a minute on the other |
| All APIs, and a gateway's loss | 182828183 | 95,000 to 160,000 after the loss | Seconds | **It fell over before the fault,** on a gateway that lost a core to neighbours. The survivor's loop, which all its six API threads need, waited for a core 70% of the time |
| The same from two senders, ended before its closing checks | 238451781 | 291,000 after the loss | 33 / 1,739 | Longest gap 186 |
| 100,000 connections, with a gateway's kill | 979165301 | All | 27 / 570 | All were back in 2.2 s, and the backlog had gone after 2.6 |
| The same, with a profiler started on the leader | 563515330 | All, in the end | 477 / 14,967 | It fell 1.6 million requests behind, and then answered up to 460,000 a second. 0.7.0 never recovered from that |

**Packets decide as much as requests.** Two senders, which is `bench`'s default on one host, are 95% busy here, so each write carries more. A gateway then took 40,000 segments a second and not 85,000, and had 1.0 to 1.5 cores idle where it had 0.2 to 0.6.
Ten senders write each request when it is due, as ten firms would. They are the harder test, and the one in which the generator is not the limit, so they are the default of this page. The counts of segments include the tunnel's own.

In the collapse, a gateway called itself degraded because its own threads had taken its processors, and the leader handed over because its links to the full gateways were slow.

One API alone filled the two gateways at 435,000 a second through WebSocket (356238471), where the decider was 77% busy, and at 70,000 through HTTP (717925541). Both runs were ended before their closing checks.
`init --rate` allows a gateway 70% of those rates, and 100,000 through FIX.

At `c5c18c418`, with a cheaper FIX path, a gateway that compiles sooner, and its loop ahead of its API threads, FIX first carried the whole rate, at 80 / 1,323 (238800849).
All APIs were calm before the fault, but the survivor answered 210,000 a second, and the gateway's return brought no relief (385586045). Both runs were on quiet machines, and were ended before their closing checks.

## The table again

Every run was checked to the end, with no violation and no refusal. The first six are at `791795009`, and the last two at `3adc97977`. The first three ran in turn on one venue, and each of the others on a new one.

| | Seed | Answered a second | p50 / p99 | Against its aim |
|---|---|---|---|---|
| Binary | 425869093 | All | 7.4 / 18 | |
| FIX | 533981025 | All | 101 / 1,150 | Twice binary's: **missed.** The cold start's backlog lasted until 12 s into the timed minute, and a later second's p99 was about 300 |
| All APIs, and a gateway's loss | 383709289 | About 230,000 after it | 20 at the median before it | A backlog of 5 s and no gap over 1 s: **missed.** It grew for 44 s, until the traffic ended, and the longest gap was 6.0 s. 25,002 requests had become `too_old` |
| FIX through one gateway | 692645081 | 210,000 | Seconds | The whole rate: **missed** |
| All APIs on the three gateways of `init --rate`, and one's loss | 404570815 | 227,000 to 307,000 after it | 23 at the median before it | **Missed too.** The backlog reached 710,000, and stood when the traffic ended, 18 s later. Longest gap 12 s |
| 100,000 connections, and a gateway's kill | 180062362 | All | 22 / 182 | All were back in 1.6 s, for a limit of 3, and the backlog had gone after 2.0. Four connections were not run on those machines, but the p99 is far over twice binary's 18 |
| FIX on the five gateways of `init --rate`, and one's loss | 891654936 | All before it, and 288,000 after | About 90 at the median before it, and 128 / 5,804 in all | **No quicker than two gateways.** Each had 0.9 to 1.9 cores idle, but the decider was 73% busy, and both followers lost 40% or more to neighbours. The loss left a backlog of up to 275,000 until the end |
| FIX on the eleven, offered 900,000 a second for 40 s | 690696730 | 277,000 to 318,000, once warm | Seconds | Nine tenths of its capacity: met, with no refusal. The first 15 s were cold, at 150,000 to 260,000. The generator dropped what was overdue at the end, so the backlog's going was not timed. 7,493 orders were rejected as `too_many_orders` |

The crowd's longest gap was 1.7 s at the kill, and 5.2 s in the run's last seconds, when the one thread of a slow gateway's tunnel was saturated and about 11,000 more connections moved. 18,171 resent requests ended as `not_received`, as a resend may once it has been overtaken.

Binary, stage by stage:

| | Typical | Slowest 1% | Half of the machines | The last | Its busiest thread: computing / kernel / awaits a core / asleep, % | Why the last was last |
|---|---|---|---|---|---|---|
| To the leader, and until the seal | 3.3 | 8.1 | | | Gateway's loop 34 / 18 / 21 / 27, for input | |
| Deciding | 0.1 | 1.4 | | | Decider 31 / 6 / 11 / 52, for its loop | |
| The commit | 1.1 | 3.4 | 1.1 | 1.5 | Leader's loop 37 / 22 / 13 / 28, for input | funds-1 lost 22% to neighbours |
| To the shard | 0.9 | 2.3 | 0.9 | 0.9 | | |
| Matching | 0.1 | 0.6 | 0.2 | 0.2 | Loop 34 / 7 / 1 / 58, for input | |
| To the gateway | 0.9 | 3.1 | 0.8 | 0.9 | | |
| To the client | 0.7 | 9.2 | | | Sender 22 / 29 / 5 / 44, for input | |

The threads, in % of a core:

| | Computing | Kernel | Awaits a core | Asleep | For one request | Idle cores beside it |
|---|---|---|---|---|---|---|
| **FIX alone: each of a gateway's two FIX threads that have two sessions** | 39 | 8 | **45** | 8 | 8.0 µs, with the third thread. It was 10 | 0.7 |
| The gateway's loop | 25 | 7 | 40 | 28, for input | 2.1 µs | |
| The gateway's tunnel, in its busiest thread | 14 | 48 | 18 | 20 | 4.1 µs | |
| **The leader's decider** | 72 | 5 | 10 | 13, for its loop | 2.6 µs. It was 2.9 | 1.3 |
| The leader's loop | 36 | 14 | 17 | 33, for input | 1.7 µs | |
| **All APIs, with one gateway left: its loop** | 28 | 5 | **62** | 5 | | 0.2 |
| Its HTTP threads, each | 11 | 5 | 75 | 9 | | |
| After the return: the returned gateway's loop, which takes in 98 MB a second | 51 | 11 | 34 | 4 | | 0.7 |
| **The crowd: the leader's decider** | 52 | 6 | 15 | 27, for its loop | 1.9 µs | 1.4 |
| A gateway's loop; its tunnel | 42; 16 | 7; 52 | 9; 5 | 42; 27 | | 4.4 of 8 |

For binary and FIX the senders were 50 to 56% busy. Their lag's p99 was 0.4 ms for binary, 3.8 for FIX, 7.2 for all APIs and 13 for the crowd.

## What stands in the way

1. **A gateway's four cores.** At 150,000 FIX requests a second, 1.5 cores compute and 1.5 go on packets. Two FIX threads hardly ever sleep, since they wait for a core as long as they run, although each core is idle for 5 to 24% of the time.
   So a burst's backlog goes slowly. The guess, which was not tested, is that the kernel does not move threads that wake this often. Saturated, with larger batches, one gateway answers 210,000.
2. **The decider,** at 77% for FIX's peak, and waiting for a core for another 10. More gateways cannot take one partition much further on these machines. Five gave about the same median as two, so the gateways' cores may not be the first cause of FIX's latency. That run's followers were too noisy to tell, and `bench --stages` does not follow FIX.
3. **A move costs more than the clients that it brings.** After a loss the loops of the other gateways wait for a core about half of the time, behind API threads, the compiler and the tunnel. After the return they take in two to three times their usual bytes, apparently as moved clients catch up from the logs.
   A third gateway does not cure that, so `init --rate` sizes for the rate without a gateway, and not for a quick recovery. Gateways of 8 cores were tried only with the crowd.
4. **The leader still hands over** when a gateway is lost and the other is full, since it takes its own link for the slow one.

Seen on the way, and not explained:

- After runs through FIX, the audit of the idle venue started again once or twice, since a member had trimmed its log meanwhile. It may do so only three times.
- When twins were moved off a degraded machine, one new copy called its log "damaged or missing at position 0", and repaired it. The audit passed.

Not run: three times the capacity through the other APIs or with the crowd, and a zone's loss through FIX. All the runs took about 145 core-hours, and their scripts are in `2de062806`.
