# A backlog waits at its sender

## The problem

[An overload outlived its cause](bugs/crowd-never-recovered-from-a-backlog.md), since clients resent by a timer. And the leader's queue was bounded in bytes, by holds that said only *stop* and lapsed after 20 ms.
A connection that was read again brought all that it had waiting. At 32 MiB the leader then stopped reading, which held up every key's cancels.

The limit is the leader's own capacity: an overload need add no work, so all of that should be answered, and a backlog should go at the capacity less the load.

## Method

Funds interprets its state machine, so that the leader is the limit and 100,000 requests a second exceed it. Three times the capacity is offered for 30 s, beside another key that cancels every 2 s.
The script is `verify/bench/overload` at `486097966`. **Every figure is one run on a shared host, with a load average of 30 to 180 on 32 cores.** Bytes and counts can be trusted, and rates only roughly. The runs were ended before `bench`'s checks.

## Who resends

| Option | |
|---|---|
| No timer at all | Not built. A gateway can lose an attach unnoticed, to a partition that is being added, and an evicted session is told nothing |
| Repeat the `Attach` with the same epoch | Not built. After a failover that is `stale_epoch`, and no cancel may pass it |
| **An empty run, after 3 s and then with a backoff** (`4cc060c87`) | Kept. Funds of every release answers it only if the session is not attached |

Refused calls and waiting FIX Logons use the same `Backoff`. Timers' calls and appends keep the shortest pause.

Clients of 0.7.0 still resend after 3 s without a run of answers, and a gateway cannot tell them from new ones. So while a leader sends holds, the gateway sends each waiting connection a run with no answers, every second or two.
Dropping their older copies at the leader was the other way. It would still forward and parse each copy, and dropping requests ahead of a `LiftFence` would let their copies pass the fence.
With clients that still resend (`e0108ddf4`), the paused crowd's backlog went in 36 s, and with new ones in 25. That run had grants too, so this gain was not measured by itself.

## How much waits at the leader

The room is what the leader decides in half a second, about 1 MB here.

| Design | 9,000 connections | 200 connections |
|---|---|---|
| Holds by time, and paused connections go on 16 at a time (`cbdd1a502`, with room for a second) | 13 MB | |
| The same with holds of 100 ms (`1f89eb786`) | 14 MB | 27 MB. The other key's slowest cancel took 1,048 ms |
| **The leader grants bytes, and the gateway keeps what it has read beyond them** (`7d4ae2ecc`) | | 0.8 to 2.5 MB, and 297 ms |

With grants, one line of paused connections serves for holds and for a full link. The gateway no longer pauses a key's idle connections, or tracks which partitions each has used.
The [log quota](bugs/cancels-waited-while-a-crowd-was-refused.md) uses the same grants, in place of its own formula. [FIX](bugs/fix-overload-ended-its-sessions.md) needed two more changes.

**Wrong guesses.**

- That the crowd's size overfilled the queue. Counters showed ten hot connections, each of which brought 50,000 requests before the next hold could arrive.
- That holds lapsed during the leader's long turns, and nothing more. They did, but longer ones changed nothing. No hold that only says *stop* can bound what follows its end.

## Three times the capacity

The capacity is the best rate over 2.5 s of a short burst, just before. In thousands a second:

| | Load average | Capacity | In the surge | In the 10 to 20 s after it | The other key's cancels: median / slowest, ms |
|---|---|---|---|---|---|
| FIX, 200 sessions, with grants alone | 70 to 105 | About 21 | 19, falling to 11 | 9 | 223 / 412 |
| FIX, 200 sessions | 30 | 36 | 33 | 34 | 109 / 205 |
| Binary, 4,000 connections, before this entry (`e0108ddf4`) | 70 | About 37 | 46 | 59 | 63 / 2,345 |
| Binary, 200 connections | 60 | About 40 | 52 | 53 | 86 / 297 |
| Binary, 4 connections | 146 | 53 | 43 | 62 | 361 / 733 |
| WebSocket, 4 connections | 136 to 160 | 30 | 20 | 18 | 463 / 1,257 |
| HTTP, 4 connections | 146 to 160 | 18 | 13 | 13 | 50 / 200 |

"About" marks the rate while a ramp passed the capacity. A backlog is decided in larger rounds, and can go faster than that.

**Nine tenths of the capacity is shown only for the two rows of 200 connections.** The last three are at 68 to 81%, on a host with five times as many running threads as cores, where the best 2.5 s overstate what lasts.
Whether they lose anything to the overload itself needs a run on an idle host. So do the figures before this entry for the text APIs, and a surge of 9,000 connections with grants.
That crowd's backlog after a pause went at 8,500 a second, beside a load of 4,000, and did not go at all before.

## What it costs, and what stands in the way

- A heavy connection's cancels wait in its socket behind its orders, once its key has half a second waiting. Before, that took 2 MiB. Only a client that reorders its own requests could avoid it.
- A paused connection's first read stays in the gateway, in up to a sixteenth of the heap. Beyond that it is forwarded in spite of its hold.
- When a crowd resends to a new leader, all of that arrives before any grant. So the two last resorts at 32 MiB stay: deciding without reading, and under a quota the cut-off. A gateway of 0.7.0 does not close a connection that is cut off, whose client then waits.
- Each change of gateway resends a window. In the simulator, 120 clients with slow funds disks changed 211 times after one leader's kill.
- Runs with no answers also put off a new client's probe, for as long as the overload lasts.
- A crowd's short messages are charged for their envelopes, so it takes turns, and pays for that, with under half of the backlog that others need.
