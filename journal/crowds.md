# Crowds of connections

With 10,000 connections at 300,000 requests a second, killing one of two gateways set off a collapse that fed itself: gaps of 2 to 18 s, and 30,000 to 48,000 moves where 5,000 were needed.
Counters showed why. An arrival's cursor is a second or two old, so it made the gateway read all 40 logs again, which cost 18 ms. The live streams then fell behind, the gateway called itself
impaired, and its clients moved to the other one, with older cursors.

The floor for an arrival is its accept, logon, subscription and attach, about 70 µs of the loop, plus the reports that it missed, which are usually none.

## Figures

All are single runs on a 32-core virtual machine whose cores waited 23 to 95 s for their host, with 200,000 accounts, 300,000 requests a second and no TLS. None had a violation.
The command is `bench --connections 10000 --threads 5 --kill-gateway --ramp --check-later`.

| One of two gateways is killed | Calm p99, by second, ms | Longest gap, ms | Slow for, s | p99 of the run, ms |
|---|---|---|---|---|
| Before, in earlier runs under one key | 10 to 7,600 | 2,300 to 18,000 | To the run's end | Seconds |
| The tail and the merged index alone | 6.8 to 14.6 | 480 | 3.3 | 1,148 |
| With the rest of this entry; two runs | 5.7 to 7.3; 6.2 to 8.3 | 286; 291 | 1.9; 0.9 | 90; 70 |

The steps after the tail were not timed one by one. The goal of 6 ms is missed. The senders' own lag has a p99 of 3.4 ms, and one gateway with all 10,000 connections is no slower than two, so the
senders are probably half of it. Each of them also spends about 250 µs on a reconnection, where the gateway's loop spends 40 to 70. Ten sending threads were worse than five: one found no core, and stalled for 664 ms.

| Other runs | |
|---|---|
| A gateway falls silent, with four connections | Gaps of 32 and 26 ms, where 0.6.0 had 112 to 140 |
| A gateway is stopped on purpose | A gap of 14 ms, of which 8 passed before the next gateway had taken the subscription. The warm-up has run that code since |
| WebSockets alone | p50 2.0 ms and p99 7.6, which misses the goal of 5 |
| 18,000 connections, half of them WebSockets, on four gateways | p99 of 17 to 54 ms by second, with a lag of 194 ms in the senders. All were back 0.96 s after a kill |
| 3 million a second for 8 s, over 10,000 connections | The venue answered 654,000 a second. The run timed out on the senders' backlog, so its recovery was not timed |
| `chaos overload --rate 20000 --surge 30 --outage 5 --connections 6000 --shards 4`, on a crowded host | It answered 425,000 of 600,000 a second, and recovered 1.1 s after the surge. Two clients moved |

100,000 connections were not run then. These machines let a process open 20,000 files, and four gateways need 33,000 each once one is lost. The most was 30,000, from three generators on a crowded host.

**Wrong guess: accepting only 24 connections a turn.** It kept turns short, but the last client was back only after 1,088 ms, which is the kernel's wait before it repeats a dropped SYN. Sockets are now
accepted 128 a turn, and wait unread in the process.

The first collections after a crowd arrived copied its connections' objects, and took 56 to 83 ms. [A concurrent collector](#the-collector) ended that.

## Where the time goes

All on an otherwise idle 32-core virtual machine, which is probably 16 cores with two threads each, at 300,000 a second. Each row is one run, with no violation.

### Calm, with 10,000 connections

By `bench --stages` at `859251d29`, in µs. The row with four connections is of `0f3a03e8d`, on another such host.

| | To the sealing of its batch | Deciding | Committing | To the shard, and matching | To the gateway | To the client | p50 / p99 | Send lag's p99 |
|---|---|---|---|---|---|---|---|---|
| Four connections, at the median | 269 | 26 | 351 | 60 | 31 | 114 | 849 | |
| The crowd, at the median | 570 | 37 | 459 | 93 | 130 | 375 | 1,646 | |
| At the p99, with five sending threads | 3,071 | 167 | 979 | 182 | 307 | 1,913 | 6,375 | 1,725 |
| At the p99, with ten | 2,288 | 231 | 817 | 208 | 577 | 1,996 | 6,191 | 368 |

So the edges are four fifths of the tail, and the core is not the limit. The slowest requests are the last of a burst of 3,000 in a millisecond, nearly each of which needs a packet of its own in both directions.

**The floor** is those packets: a send and a receive at each end, on loopback about 11 µs for the gateway and as much for the client. That is 66 ms of processor time for a burst. The loops, the senders and the log writers
hold about 20 of the 32 threads, so even spread evenly over the rest and the senders it takes about 4 ms (*estimated*). We are within twice that.
The twelve socket threads are 29 to 35% busy, about 72% of it in the kernel, and wait for a core for another 11 to 13%. The host sends 1.7 segments a request, of which about a third should be bare acknowledgements.

**What stands in the way** is the kernel's work for each packet, on a host that also runs the senders. Writing past Netty would save perhaps 7% of the socket threads, and only without TLS, so it was not built.
Delaying the clients' TCP acknowledgements would only move their cost to a timer.

| Change | What it gained |
|---|---|
| An acknowledgement waits up to 2 ms for its result (`DeferredAnswers`). A connection's flags, the report's writer and the count of unsent bytes need fewer cache lines. The concurrent collector | Timed only together, and **no gain showed** at first: the p99 by second was 6.8 to 8.3 ms at `39dcc1f5`. Clients were still going home in that run, after 3,744 needless moves |
| All of this entry, at `bab9b3e30` | 5.7 to 6.3 ms by second, where it had been 5.7 to 8.3. The limit of 6 is not surely met |

### WebSocket alone

At `859251d29` the p50 was 1.48 ms and the p99 5.5, where they had been 2.0 and 7.6. The acknowledgement alone had a p99 of 4.8, so the tail is made before matching, and the send lag's was 0.6.
A burst's named requests took funds' one deciding thread [about 1.3 µs each](fast-text-apis.md#what-stands-in-the-way), or 3.9 ms for 3,000. That thread is the likeliest obstacle, though `--stages` cannot follow this API. The gain was not split between the collector and funds' cheaper receipts.

### A gateway's kill

When the 5,000 clients passed each step, in ms from the kill: the first, half of them, 90% and the last.

| | Heard of the loss | Logged on | Attached | Dials that failed | Longest gap | Slowest result |
|---|---|---|---|---|---|---|
| `39dcc1f5`: 24 new sockets a turn | 33, 80, 114, 135 | 21, 458, 848, 925 | 26, 479, 863, 936 | 6,523 | 296 | 790 |
| `859251d29`: admitted by the clock, and accepted on another thread | 31, 111, 130, 146 | 20, 352, 699, 768 | 33, 430, 766, 821 | 825 | 332 | 4,112 |
| `bab9b3e30`: long replays, and the nearest feed first | 36, 86, 129, 155 | 21, 315, 438, 469 | 26, 375, 489, 515 | None | 373 | 700 |

The killed process takes 110 to 120 ms to close its sockets, which no client can shorten. An arrival cost the loop 58 µs: accepting 12, the logon 8, the subscription 14, and the replay 22, of which 13 were 41 binary searches that missed the cache.
Much of that code had not been optimised yet. Accepting has left the loop, the searches now run side by side, and the gateway's classes count as hot ten times as soon. These were not timed one by one.
A client spends about 150 µs on a move, a third of it in `connect`, so five sending threads that are already three quarters busy need at least 150 ms. **The floor is so about 270 ms,** and the limit of 300 was missed.
Within 150 ms most connections have a request waiting, so letting those go first cannot help much. Only connections that are open beforehand would reach 100 ms.

**Wrong guess: a fixed number of arrivals for each turn.** Turns are longest just when a neighbour has failed, so it admitted 6,000 a second when it was needed.

**Admitting faster showed a stall of 4 s.** Busy clients had missed more than the 512 entries of a replay, and went to catch-up feeds. Up to four of those shared one allowance of twice the live feed's bytes, so none outran it.
That is by reading: the run had no counters, and the next, with both fixes, needed no feed and had no stall. Now the nearest feed goes first, a few long replays a second are allowed, and a feed with few members has its own index.
That index, and admitting a socket each 30 µs where the table's runs had 50, came later and are not timed. The last run also had a p99 of 50 ms in the fourth second after the kill, which is not explained.

### Five changes to the burst's path, and the kill again

Each change was drawn anew every 200 ms within one run of 40 s (`a35ed584e`), so that a host's mood cannot favour one. That host was noisy, with 46 s stolen. Times are in ms.

| | p99 without | With | |
|---|---|---|---|
| A socket thread polls for 150 µs before it sleeps (`BriefPolling`) | 9.6 | **7.9** | Kept, on hosts of 16 cores or more with some to spare. The median went from 2.5 to 2.2. It costs up to six cores for a gateway with a busy crowd |
| It hands what it has read to the loop every 24 frames | 9.0 | 8.7 | Within the noise |
| The loop hands its output over every 24 frames | 8.7 | 8.9 | No gain |
| Clients delay their TCP acknowledgements | 8.5 | 9.1 | Worse |
| A sender reads after every 48 requests | 8.4 | 9.1 | Worse |

That run then killed a gateway, and traced both ends. Half of the clients had been accepted after 196 ms, but had logged on only after 462, and had their replay after 1,331. So **the survivor's loop is the limit,** and not the clients, as was guessed above.

- Replays had a fixed allowance for each turn, and fell behind the arrivals. One that waits grows, since its client trades meanwhile, so each cost 105 µs where a prompt one takes about 25. Their allowance now grows with the live traffic.
- 4,000 further dials were for standby connections. Until a client had heard its new gateway's pace, it took that for a small gateway, and itself for busy. With a third gateway that nearly doubled the logons.

Neither fix was timed by itself. That run's longest gap was 381 ms, and an arrival still costs the loop about 60 µs, which is 300 ms for 5,000. The polling was timed without its condition on spare cores.
WebSockets alone had a p99 of 6.3 on the same host, and nothing was changed for them. Commit `ee8be49f1` draws five changes to their path.

### A stop on purpose, and an overload

Both at `bab9b3e30`. Three of four gateways were stopped, 3 s apart. The slowest result in those seconds took 5.7, 5.7 and 5.2 ms, and no client was without a gateway for over 2.6. The run's longest gap, of 10.9 ms, was in a second with no stop.

`chaos surge --connections 10000 --rate 200000 --surge 10 --outage 10` offered 2 million a second for 10 s. The venue answered 936,000 a second, with no refusal or election, and 18 clients moved. It was calm 1.0 s after the end,
and its p99 was 4.1 ms before and after. That offer is 2.1 times what it answered, and not three. The senders were already held back by flow control, so a higher one should only lengthen their own backlog, but that was not run.
`chaos overload` cannot show this, since its senders make up for all that is overdue.

The text APIs were surged only on a crowded host with two shards, for 5 s, with no refusal, move or violation. WebSockets were offered 600,000 a second, answered 125,000, and were calm 2.6 s later. HTTP was offered 60,000, answered 46,000, and took 1.5 s.

### The reporting stage since the merge

With four connections it went from 46 µs at `6e830f02` to between 78 and 124. **The cause was not found.** The tail was the suspect, since each result missed the cache in its 4 MiB table, for 4.6% of the loop.
Linking 1,024 mentions at a time left 3.9% in a profile on other machines, and the stage still takes 31 + 114 µs by its new definition, so no gain shows. Every other stage was 20 to 100% slower too in the same runs, which points to a cause that all loops share.
Commit `8e80745fa` can time four gateways in one run, with and without the tail and with either collector. It has not been run.

### The collector

With 10,000 connections at 100,000 a second, on a crowded host.

| | Pauses | The start-up cache | Resident |
|---|---|---|---|
| Serial | 20 to 88 ms | Used | 1.16 GB |
| ZGC | Under 0.05 ms | Cannot be used, since its pointers are wide | 1.48 GB, and its heap grows to a fifth of the limit first |
| **Shenandoah**, one generation, started by each 3% of the heap | 0.01 to 0.5 ms, and up to 3 on a host at four times its cores. A cycle takes one thread 150 ms | Used | 1.25 GB |

Its generational mode is new in JDK 25, and was not tried under load. In a smaller trial it cost more memory: 483 MiB against 397 with 200 connections, and 866 against 621 with 8,200. Some JDKs lack it, and then get the serial collector.

### 96,000 connections

This host lets a process open 20,000 files, so it took eight gateways and six generators, with half of them WebSockets, at 50,000 a second and a load average of 110 to 130. Its times mean nothing, but it found two storms.

| What happened | Why | Now |
|---|---|---|
| The clients had not connected after 90 s | A sender dialled 8,000 sockets in one turn, and reached their upgrades after the gateways' 5 s | `bench` connects 256 at a time |
| With no traffic, thousands of clients took their gateways for silent, dialled others, and ran their process out of files | Their own thread was behind. Each client judged alone, and each dial put the thread further behind | The clients of a thread share what they hear, and have at most 256 logons under way at a gateway (`SharedGateways`) |

It then ran to its end with a gateway killed, every answer checked and no violation. The longest gap was 2.2 s. 100,000 connections on four gateways have not run.

Two more changes are shown only in the simulated world (`CrowdTest`, `TailTest`). After a change of leader every client attached again at once, so those that waited queued behind all the rest.
And a gateway that began to read another funds partition forgot its whole tail, which fed a collapse on separate machines.

## What an arrival reads

| Option | An arrival costs | Each request costs | |
|---|---|---|---|
| Streams from the shards, shared by arrivals that come together | Everybody's traffic since its cursor | Nothing | Kept for cursors older than 15 s |
| The same from memory | The same, with no round trip | A copy | Kept for a client that has missed over 512 entries, unless few have, since many such share one pass |
| A list of each entry's accounts, scanned for each arrival | *Estimated* 0.2 ms for each second of its cursor's age | A copy | Not built: a second for 5,000 arrivals |
| **A chain for each bucket of accounts** (`Tail`) | A look at each of its accounts, and its own entries | A copy, and one store to a 4 MiB table | Chosen |

Counted in `TailTest`, 100 arrivals one after another read 50 MB of entries again without the tail, and under 0.5 MB with it. Replays and catch-up feeds together get a fixed
allowance in each turn, where each of 160 feeds had its own.

The tail lasts a fixed time. Sizing it by the gateway's own crowd would have saved memory, but the gateway that needs it most is an idle one beside a full one.
It serves a funds partition's accounts only from when the gateway started to read that partition. So with several partitions a gateway that has no clients has no tail.

A restarted gateway does not fill its tail before it admits clients. That would need a cursor from 15 s ago, and clients come back only after 5 s anyway.

## Who is told to move

A slow gateway cannot know how much load it must shed. So it tells 128 more clients in each half second, until it is well. A gateway that others outdo, or that lacks funds, tells all.
A crowd that finds no better gateway used to ask again after 60 ms, doubling: five rounds of logons in two seconds. It now starts from the gateway's pace.

## The standby connection

The study proposed a standby for every client, whose gateway would announce the other's death. That doubles every limit on connections, and a client that sends little loses little by waiting.
So only busy clients keep one, and the bar rises with the crowd. They need no announcement: their own traffic shows a silence within milliseconds, and the standby's answer to a ping shows that the
silence is not their own.

## WebSockets

Each was a binary client over loopback, with a listing of its own: 230 KB of heap and three open files. Clients of a thread now share a listing, and reach the gateway's loop through memory (`LoopLink`).
A WebSocket takes 21 KiB and one file, and a binary connection 7 KiB, by the live heap with 200 connections and with 8,200.

From 200 idle connections to 5,200, without TLS, each took so many KiB of live heap and of resident memory: HTTP 3.1 and 23, a market WebSocket 3.4 and 35, and a named trading WebSocket 13 and 77.
At the limit of open files, the HTTP and FIX ports closed a further connection within 5 ms.

Parsing was 18% of the web threads' time and two thirds of their garbage, so `PlainJson` reads the usual message without making strings. Its gain alone was not timed.
The senders spent twice as much as the gateway, 28% of it in a general parser, which `JsonScanner` replaces.

A WebSocket's requests are marked `once`, which costs funds twice as much as a plain one. That is the likeliest part of the millisecond by which its median trails the binary protocol's.

## One key's crowd

A key earned one copy of an event for each 125 ns, on the guess that a copy takes 30. With 2,000 connections a copy misses the cache, and once it takes 125 ns the key earns as fast as the loop can spend.
Copies are now charged their measured time, up to 16 times their price, since a longer time is a pause of the process. `chaos fan-out --accounts 200000 --rate 20000` then delayed other shards by 37 ms.
Earlier runs gave 320 and 508 ms, but on a crowded host, so that is no measure of this change.

## Sessions

A short session number has 17 bits for its slot, so the limit went from 65,536 to 131,000 with no new format. A million would need the 14 bits that tell a slot's users apart, in every log that is
still replayed and in clients of 0.6.0. That was not done.

## Draining a gateway

A gateway that was asked to stop simply ended, so its clients met the same gap as in a kill.

The binary protocol already has what a drain needs: a client that hears of an impairment logs on elsewhere first, and leaves only then. So a stopping gateway adds 1,000
to its impairment, and clients of 0.6.0 move without knowing why. A new frame would have served only new clients.

The FIX and web APIs drain first. Their sessions are binary clients of the same gateway, and would otherwise move to another one just before they were closed.

`drain_delay_ms` is 0 by default. A load balancer needs seconds to notice a failed `/ready`, but only its operator knows how many, and any fixed wait would lengthen every
rolling restart of a venue without one.
