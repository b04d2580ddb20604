# The cost of a request's path

## The problem

Every stage after funds should take a burst at about 300 ns a request, and 600,000 requests a second should cost 60% of the processor time that they did in
`cb4fad6`. In 0.3.0 they cost 115%. A profile of it at that rate, with no polling, on a lightly loaded Zen 5 host (7.4 cores in all, 29% in the kernel):

| | Cores |
|---|---|
| Funds: machines; loops; log writers and spare files; snapshots | 1.5; 1.0; 0.4; 0.45 |
| Matching: loops; standbys; log writers | 1.2; 0.55; 0.15 |
| Gateways | 0.9 |
| Settlement | 0.8 |
| Compilers | 0.3 |

The same shard code took 0.4 µs a request in a warm loop, 0.6 as a standby and 1.1 as the awaited twin, which is woken for every batch, often on another core.
So cold caches belong to the cost of a batch, beside its system calls.

Times of single stages below come from the same entries played through two builds in one JVM, in turns, by the thread's processor time, on a busy Zen 5 host.
They are medians in ns a request, and both builds wrote the same bytes.

## The gateway

Each gateway decoded every result and encoded its share again. Requests are written as differences, so none can be skipped unseen. But only four numbers of a
plain request depend on the one before. `PlainResult` finds the ends of all of a result's varints in six words, decodes those four, and copies the rest.

| | Default traffic | `heavy-trading` |
|---|---|---|
| Routing, before and after (kept) | 138, 96 | 154, 151 |
| The same shortcut in the leader's feedback (`a9eb0868`, removed) | 80, 72 | 85, 98 |

The feedback needs most of a result's numbers, and pays for each failed attempt. Reports on a second thread were not built: at 96 ns one thread has room for 3 million a second.

## Fewer, larger pieces

What nobody waits for was slowed first. On one host, standbys get their input every 10 ms in place of 2, and from the follower that feeds no awaited twin. Derived logs are
written 128 KiB at a time in place of 48. Among separate machines the standbys' pace is unchanged, since funds may follow a standby there, and a slow twin is found by comparing the two.

Then the batches themselves. Single runs of 10 s at 600,000 a second with `own_cores=0`, on an idle 32-core Zen 3 virtual machine, stopped before the closing checks. All have the changes above, and
a settlement that takes only trades.

| Batches apart; requests left queued; a client gathers, µs | Cores | p50 / p99, ms |
|---|---|---|
| 0; 0; 150 | 6.9 | 2.3 / 7.7 |
| 1,000; 0; 150 | 6.1 | 2.6 / 7.4 |
| 1,000; 800; 150 | 5.9 | 3.0 / 7.4 |
| 1,000; 800; 500, and feedback every 2 ms | 5.6 | 3.5 / 9.4 |
| 500; 400; 300 (kept) | 5.8 | 2.6 / 7.3 |

Bursts set the p99 and are not held back, so only the median pays. `Cadence` had [spaced batches before](funds-threads.md#spacing-batches-out) and saved 6%. It left the machine's rounds and the clients'
packets as small as they were. `BatchPacer` acts only where the leader does not poll, since a polling loop uses its core anyway. So a default cluster on a large host is not affected.

**The target of 60% is missed.** `cb4fad6` was not run on that machine. Against its 8.1 cores on another Zen 3, 5.8 is about 70%. What remains: matching 1.5, the funds machines 1.1, the funds loops 1.1,
gateways 0.8, snapshots 0.5 and log writers 0.4.

## Awaited shards side by side

A helper thread takes up to 60% of what waits for a process's awaited shards. With three partitions answering 1.9 million a second, the three helpers used 0.6 of a core and the loops 1.5.
That run was overloaded in funds, so **it does not show what the helper gains**.

**Wrong guess:** that it would also shorten a burst. At 300,000 a second it sleeps on a cold core, and results near the p99 left the shards 0.3 to 0.7 ms later in a traced run. The slower standbys
came in the same change, and were not ruled out. It now works only above a lasting 500,000 requests a second in one process (`602a6426`), and in a quarter of the simulator's runs.

## The generator

A sender needs about a microsecond for a request and its reports, so two of them are as busy in a burst as the funds leader, and their delay counts as latency. By their shares in a profile:
making the message was a fifth, and is now done ahead (`Stock`); a look-up in each offer, a bit set that waited for memory and clock reads for untimed reports were a ninth, and are gone.
With `--check-later`, keeping the record fell from 0.53 of a core to 0.22 at 600,000 a second, on different hosts: it writes a word for each number, and wakes a fifth as often.
More sending threads would be quicker still, but would change the default traffic.

## What did not help, or was not built

- **The JVM's trap limits.** With them, matching took 434 and 462 ns and routing 139 and 142. With `-XX:-OmitStackTraceInFastThrow` as well, 437, 480, 141 and 145; with neither, 515, 589, 173 and 181, in
  separate JVMs on a busy host. With larger batches the order was the reverse. No difference stood out from the noise, so the options stay.
- **The book** is as it was, at 360 to 440 ns. Its profile is flat but for the lookahead's loads, 28%. One lookahead across a process's shards would save about a tenth, by estimate.
- **One frame for all of a link's streams**, and **feeding the idle follower every 4 ms**: about 2% of the cluster's time each, by the profile.
- **Unix sockets or shared memory** would gain only on one host.

## Races

`verify/races` runs four hand-offs under jcstress: a loop and its partner, a log and its writer, a machine and its snapshot, and the threads that index a table. Taking the fence out of
`RealOffloadThread.run` made the first fail, and reading a chunk's saved rows before copying it made the third fail. The queues between socket threads are the JDK's and Netty's, and have no race of their own here.
