# Where the time goes through FIX

## The questions

Each was written before its machines were borrowed. One host cannot answer them: its packets are nearly free, it has no TLS, its processes share one disk, and its senders take the venue's cores.

1. **On the manual's eleven machines of 4 cores, at 300,000 a second: which threads keep FIX from the rate and from binary's latency, and what keeps a backlog standing after a gateway is lost under every API?**
   It takes the eleven, five generators of 4 cores, and a director of 8 that checks.
2. **After the first gains, do those two hold, and what gives way first with 100,000 connections?**
   The crowd takes a second venue beside the first: eight gateways of 8 cores, since a process here may open 20,000 files, nine other machines of 4, ten generators and a director.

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
