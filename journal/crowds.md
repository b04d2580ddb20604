# Crowds of connections

With 10,000 connections at 300,000 requests a second, killing one of two gateways set off a collapse that fed itself: gaps of 2 to 18 s, and 30,000 to 48,000 moves where 5,000 were needed.
Counters showed why. An arrival's cursor is a second or two old, so it made the gateway read all 40 logs again, which cost 18 ms. The live streams then fell behind, the gateway called itself
impaired, and its clients moved to the other one, with older cursors.

The floor for an arrival is its accept, logon, subscription and attach, about 70 µs of the loop, plus the reports that it missed, which are usually none.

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
