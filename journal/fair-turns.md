# A gateway's threads: turns, cores, and a neighbour's loss

On the manual's eleven machines a gateway had one FIX thread beside two idle cores, [starved its sessions](bugs/saturated-gateway-starves-its-fix-sessions.md) when that was saturated, and kept all its clients when its neighbour came back.
`verify/bench/small-gateways` stages such runs on one host. Figures marked *idle* are single runs on a 32-core host that ran nothing else, with 200,000 accounts and no violation. The probes are in commit `58f51c51b`. The others are from a host at two to three times its cores.

## Turns

The limit: a session needs one slice to be read, and one to be sent to. So its silence need be no longer than two rounds of the thread's sessions.

| Option | |
|---|---|
| One queued turn for each session | Not enough. Each block's reply still ran a turn, and gaps stayed at 21 s |
| One slice of 48 messages a round | By count, a round of 1,000 busy sessions takes half a second, and the thread reads no socket meanwhile |
| **Slices of time** (`FairTurns`) | Chosen. A slice is 0.04 to 0.5 ms, less as more wait, and the thread looks at its sockets after about a millisecond. A session that was idle, as for a heartbeat, does not queue behind the busy ones |

Reports are taken as they come, outside the slices. They are bounded by what was read, but for a drop copy's and those of resting orders. While some wait to be sent, a slice reads only 8 messages, so the backlog stays in the client's socket. That rule was not timed.

A slice first ended after any message. One that had lost its core then read a single message, and a system test that writes four in one piece failed by chance. It now reads at least 8.

WebSockets keep their 96 operations a turn. They never had several turns in one, and were not measured with thousands of backlogs.

## Moving a busy FIX session

Two sessions of 15,000 requests a second each, after their gateway's kill, in ms:

| Finding the store | Reading its 4 MB | Parsing it | Taking it over, and connecting | Catching up | In all |
|---|---|---|---|---|---|
| 11 | 61, 66 | 207, 230 | 35, 20 | 25, 36 | 339, 363 |

The parse held the thread. It now has 2 ms of each turn, one Logon after another, since with equal shares a crowd's Logons would all pass their 10 s together. That spares the thread's other sessions, and does not make the move quicker.

## Threads

Each API may use all cores but one, and at most six. A connection goes to the thread with the fewest, unless that is a quarter of a core busier than another (`ThreadLoad`). Dealing in turn counted connections that had closed.

**That gained far less than three times.** On the eleven machines FIX went from 155,000 to 215,000 a second to 200,000 to 235,000 once warm, and was slower while cold. A request cost 15 µs on three threads, and 10 on one, and the machine was then full.
With every API it was worse: six threads left the loop, which they all need, 26% of a core, and it waited for 70%. So on a host of its own, a gateway's API threads now run five steps nicer than its loop.
Side by side on four cores each, the loop with that ran 58% of the time and waited 21%, and the other 47% and 36%.

## Clients of a gateway that has come back

| Option | |
|---|---|
| Drop FIX sessions | No. An engine may not come back soon, and cancel on disconnect would fire |
| End HTTP connections with `Connection: close` | Not built. A client dials the same address again, and a simple one loses the request that it sends meanwhile |
| Have the load generator's WebSockets go home | It would help no firm |
| Have the Java client go home sooner than after 5 to 10 s | Its traffic is the cheapest, and the gateway is still cold |
| **Drain some WebSockets, as a stop does** (`Shedding`) | Chosen. Clients already handle that in a rolling restart |

A drain costs a client its unread requests, which end as `not_received`. So it takes a gateway that has been saturated for a second by its own work, another that is fit and has under three quarters of its connections, and a socket that is older than that one's return, has a session name and uses no timer.
The age keeps a client with only one address from being sent away twice. With gateways of two cores and every API at 150,000 a second, the returned gateway ended with all WebSockets and HTTP, and the other with all of FIX.

**On the eleven machines that did not help.** In one run with every API and ten senders, the survivor answered 210,000 a second, and its loop still waited for a core half of the time. After the other's return the rate was 110,000 to 220,000, with gaps of 16 s.
The first sockets had been sent to a gateway whose tail did not yet reach their cursors. It now must have served for 5 s, which is a guess at the cure, and was not run there.
Over 25 s after the return the gateways still took in 78 and 143 MB a second, with a core or more idle. So catch-up feeds seem not to finish. The suspect, by reading, is a congested subscription that keeps leaving its feeds and opening new ones. That was not staged.

**What stays:** FIX sessions stay on the survivor until their firms move them. A gateway of four cores answers about 122,000 FIX requests a second, so two cannot lose one at the peak.

## The JVM's options

A gateway's optimising compiler ran flat out for the first 25 to 45 s of FIX traffic, on a machine with no core to spare. One FIX thread's tape was replayed under each set of options, all at once:

| Trap limits | Inlining | µs a request | The compiler's seconds |
|---|---|---|---|
| 0, as before | Usual | 6.0 | 28 |
| 1 | Usual | 5.3 | 27 |
| The JVM's own | Usual | 5.0 | 28 |
| 0 | As for matching processes in a crowd | 7.0 | 15 |
| 1 | The same | 6.0 | 14 |
| **1** | **`InlineSmallCode=1000`, `FreqInlineSize=150`** | 5.4 | 16 |
| The JVM's own | The same | 5.7 | 18 |

With a limit of 1 a method guesses until it has once been wrong, so it is thrown away about once. Gateways also have a second optimising thread. Side by side in one cluster, the compiler took 9.5 s of the traffic's first 40, against 18.6.

| *Idle*, with the usual inlining | Limit 0 | 1 | The JVM's own |
|---|---|---|---|
| Traps in the half second after a neighbour's kill, with 10,000 connections | 0 | 16 | 32 |
| Longest gap then, ms | 366 | 405 | 484 |
| Traps with every API, on four cores | 14 | 125 | |
| Longest gap then, ms | 194 | 246 | |
| FIX requests answered a second, with one of two such gateways lost for 8 s | 187,000 | 214,000 | |

So the limit of 1 seems to cost a gateway's loss about 40 ms, which is within what single runs differ by. Its cost to a funds leader's failover was not timed. With every API, a leader's failover that took half a second brought about 17 traps in each gateway, some in hot methods such as `Window.unanswered`.
The serial collector saves a FIX thread another sixth, but pauses for 20 to 90 ms in a crowd, so it was not taken. Keeping the compiler's stale tasks (`TieredCompileTaskTimeout`), so that it would work on after the warm-up, changed nothing.

## Why FIX threads waited beside idle cores

A gateway's threads are alike, and were all judged by one measurement. They all claimed cores together, filled the host, and then all gave up together for 5 s. Each was then moved among the host's unclaimed cores, while the one that it had left stayed idle until the next look, 400 ms later.
Now each is judged by the room that those before it have left, and a core that is given up is free at once.

| *Idle*, FIX alone at 300,000 a second, over 20 s | Claims and returns | Tenths of a second without an own core | The longest wait for a core in a tenth |
|---|---|---|---|
| Before | 15 | 415 of 1,980 | 77 ms |
| After | 0 | 0 of 1,970 | 0.4 ms |

No gain in latency is shown: the disk's stalls gave the second run a p99 of 451 ms, and the first ran out of time before it reported. The ten threads poll away nearly ten cores, and under two stay idle.

## 10,000 connections, and a gateway's kill

**The target of 250 ms is missed.** *Idle*, at 300,000 a second, in ms from the kill: when half of the 5,000 clients, 90% and the last had passed each step.

| | Heard of the loss | Dialled | Welcomed | Attached | Longest gap |
|---|---|---|---|---|---|
| Before | 92, 145, 152 | 236, 679, 718 | 528, 816, 928 | 641, 908, 968 | 480 |
| Idle clients wait up to half a pace, and not an eighth | 100, 141, 149 | 250, 669, 893 | 336, 880, 965 | 532, 947, 1,005 | 499 |
| That, and a thread's clients leave after 8 closes | 101, 122, 149 | 204, 629, 720 | 499, 820, 880 | 596, 876, 905 | 366 |

The hosts had 29 to 75 s stolen, so these differences are weak. The longer wait was not kept: at a gateway with no tail, 1,000 arrivals then opened 63 streams, where 20 are allowed.
In its place a client that waits for an answer passes the idle ones in its thread's queue of logons, which was not timed.

**What stands in the way.** In the first 300 ms the survivor's loop is saturated, and so are all five senders, at 95 to 100%. Its compiler is at 90%, since the arrivals' code is not optimised until they come.
On the crowded host an arrival cost the loop about 60 µs, a third of it in the searches of the tail, which ran in unoptimised code. They now have a small method of their own, which was not timed. The least is 5,000 arrivals at about 25 µs on a loop that has half its time free: 250 ms.
So the target needs a loop with less live work, or arrivals that are served on other threads.

A crowd's sockets now have a thread for every two cores, and not five. On eight cores, one thread had made all of 4,000 TLS handshakes. That was not timed again.
