# Warm from the first order

## The problem

Results took 100 to 140 ms in the first second after `up`. At 300,000 messages a second, every process spent 0.6 to 1.5 s of
compiler time in that second, and the load generator 2.6 s. A follower had never run the leader's code: on small machines, a member's first
take-over refused 757,000 orders over 1.6 s. The start-up cache holds profiles but no compiled code, so it cannot close that gap.

## Options

| Option | For | Against |
|---|---|---|
| Drive each state machine directly, with no sockets | Cheap. A prototype for the leader alone cut that take-over to 125 ms with no refusal, in one run | Leaves the frame, Netty and the gateway cold, and needs a driver for each machine |
| A whole throwaway cluster inside every process | No coordination | Each process would compile all five roles, about 20 s of processor time in place of 3 to 7, with other roles' types in its profiles. Not built |
| Throwaway orders in the real cluster | The truest profiles | They would be in the logs and the ledger |
| **Each process plays its own role in one throwaway cluster, and a helper JVM plays the rest** | Compiles only what would be compiled anyway, through the same classes and sockets | One more JVM for some seconds. The throwaway state is never collected |

The helper runs with the quick compiler only. Being a process of its own, it can yield the cores: low-priority threads in the real
JVM would hold up its safepoints. It passes the lead on every 200 ms, so all three members lead. Its files are not synced, so that they cannot
slow a real log on the same disk. It takes ports as outgoing connections do, since the usual search could pick those of a cluster that is down.

It ends when the compiler threads of every process are quiet. `CompilationMXBean` counts a compilation only when it ends, and some take over half a
second, so the threads' own times are read from `/proc`. These also show starvation, and on a crowded host `up` stops waiting.

## Figures

`small`, then `bench --warmup 0 --accounts 200000`, on a 32-core virtual machine with a load average of 45 to 55 from other work. Latencies
from such a host decide nothing, so the table has compiler time in the first second of traffic, in ms, over three runs with the warm-up and one without.

| | Without | With | Spent before `up` returned, with |
|---|---|---|---|
| A funds member | 1,170 to 1,500 | 70 to 820 | 4,300 to 6,000 |
| A gateway | 870 to 900 | 20 to 750 | 4,800 to 8,700 |
| Matching | 860 to 890 | 50 to 470 | 5,400 to 6,900 |
| Settlement | 640 to 900 | 5 to 210 | 2,700 to 3,500 |
| `bench` | 2,600 | 50 to 320 | |

On that host the warm-up always ran into its limit, and `up` took 11 to 13 s against 3. A process kept 10 to 115 MiB more.
The compiler's log of one run showed no class loaded by funds, matching or a gateway in the first 1.5 s, and at most two methods
deoptimised. What was still compiled was code that runs once a turn, and the polling of a loop that has a core to itself, which no stand-in has.

## Who waits

"Live only when warm" and "restarts must not get slower" conflict, so a process serves as soon as it has caught up. Only when all of the host's
processes are new or were stopped cleanly does `up` wait, and `status` withhold `live`, until they are warm. After a crash real traffic warms everything but
the leader's code, so only followers warm up then, after they are live. Forty matching processes do not: they start with the light cache
so as not to compile at all.

A follower that had warmed up alone took the lead under traffic with 15 small methods newly optimised in the next 1.5 s, one deoptimised and five classes
loaded, all for lambdas of the copy service. That is one run, at a load average near 190; its cold counterpart was lost to a failure of the measuring script.

## The doors

A gateway's stand-in opens its doors too, and three in ten of the drill's accounts trade through FIX, WebSocket and HTTP with `bench`'s clients. A door
that is behind misses messages, so the slow helper does not starve the other roles of traffic. A gateway that starts after a crash is not warmed: its
clients come back within seconds, and a stand-in would share their heap and its collections.

## A successor that is really warm

Later traces showed that a warmed follower still had 127 to 157 methods optimised in its first 4 s of leading, against 12 to 34 for a member that had led before. The cause was code that runs once a batch:
the follower led only a third of its drill, and the drill had no backlog. Three more holes were found by reading:

- On 4 cores the planned warm-up ended after 2 s, and took the place of the follower's. Now each JVM counts what it has logged as a leader, and has the follower's drill until that is 4 MiB.
- A member of the order log practised as a funds member, and at a planned start the order log's lead was never passed round.
- `restart` stopped the leader while both followers were still warming up.

| One run each on a crowded host, at 100,000 a second | Optimised in the first 4 s of leading | Their bytecode | Quickly compiled | Traps |
|---|---|---|---|---|
| As it was | 118 | 10.2 KB | 134 | 0 |
| It leads most terms, the drill has bursts, and speculation is off | 36 | 2.1 KB | 64 | 0 |

`PerMethodSpecTrapLimit=0` is for speculation on nulls, which the other limits miss. Neither run above had such a trap. In the earlier traces it deoptimised the deciding path in three of four
repeated takeovers, and in none of six with speculation off. `-XX:-UseTypeSpeculation` does the same, but makes the start-up cache unusable.

On a crowded host, where `up` gave up after 3 s, both followers then warmed up for 25 to 30 s. A rolling restart of the three members took 43 s, most of it waiting for a warm successor.

Not built: a lost link in the drill, since no trap was left to remove; and having each member lead under real load before the venue opens, which would need real traffic.

Every matching process now has its share of the auctions and sweeps, and some of those are deep. [A crash's first wave](crash-waves.md) showed the need.

## The trap limits stay

`PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` cost the state machines 12%, and the hope was that a warm-up would take every rare branch. With the JVM's
own limits, warmed followers still deoptimised 2 and 5 methods in 13 s with one kill, `EventLoop.poll` and `ReplicatedLog.merge` among them. A gateway, warmed only by 9 s of
real traffic, lost seven in the 0.2 s after the kill, `EntryRouter.route` included. The drill hands over but kills nothing, and its tables stay small. That is one run;
a gateway warmed by the drill was not tried.

## `send`

One thread decoded, filtered, formatted and wrote, and saturated at about a million events a second. It now only notes ten numbers for each event,
and up to four threads format batches, which are written in order. It reads the clock once in 16 events, and finds the file's accounts in a bit set.
Sweeps of 2.4 million bids gave 7.2 million events. On the crowded host they cost the loop about 140 ns each and the other threads 460 ns together, which
would allow 7 million a second. The cluster delivered only about one million a second there, so that rate was not seen.
