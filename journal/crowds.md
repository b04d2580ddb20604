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

100,000 connections were not run. These machines let a process open 20,000 files, and four gateways need 33,000 each once one is lost. The most was 30,000, from three generators on a crowded host.

**Wrong guess: accepting only 24 connections a turn.** It kept turns short, but the last client was back only after 1,088 ms, which is the kernel's wait before it repeats a dropped SYN. Sockets are now
accepted 128 a turn, and wait unread in the process.

**Left.** The first collections after a crowd arrives copy its connections' objects, and took 56 to 83 ms. A parallel collector for gateways was not tried: it cannot make large arrays in the old generation.

## What an arrival reads

| Option | An arrival costs | Each request costs | |
|---|---|---|---|
| Streams from the shards, shared by arrivals that come together | Everybody's traffic since its cursor | Nothing | Kept for cursors older than 15 s |
| The same from memory | The same, with no round trip | A copy | Kept for a client that has missed over 512 entries, since many such share one pass |
| A list of each entry's accounts, scanned for each arrival | *Estimated* 0.2 ms for each second of its cursor's age | A copy | Not built: a second for 5,000 arrivals |
| **A chain for each bucket of accounts** (`Tail`) | A look at each of its accounts, and its own entries | A copy, and one store to a 4 MiB table | Chosen |

Counted in `TailTest`, 100 arrivals one after another read 50 MB of entries again without the tail, and under 0.5 MB with it. Replays and catch-up feeds together get a fixed
allowance in each turn, where each of 160 feeds had its own.

The tail lasts a fixed time. Sizing it by the gateway's own crowd would have saved memory, but the gateway that needs it most is an idle one beside a full one.
It is dropped when a gateway starts to read another funds partition, since it lacks that one's events. So with several partitions a gateway that has no clients has no tail.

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
