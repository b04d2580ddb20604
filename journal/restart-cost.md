# What a restart costs

## The problem

On Zen 3, 0.3.0 took 8.1 s for a replay storm and 8.2 s to restart a funds member, and a snapshot stopped matching for 4.2 ms. [Earlier work](recovery.md) had
gone into replay. This time each thread's processor time was sampled from `/proc`, and some processes were profiled from their first instruction.

A storm leaves no core idle, so its length is its processor time: 116 to 120 s for forty processes, on a crowded Zen 5. The compilers had 48 s of that, the main
threads 46 and the two loads of the deep shard 8. Matching itself was a tenth. A process with nothing to replay already cost 1.15 s.

## Threads that share counters

Until the optimising compiler has a method, every call and loop in it writes to counters that all threads share. So 32 threads were slower than one, and starved
the compiler that would have ended it. The proof was a load with the quick compiler alone, whose code has no counters. Single runs on the crowded host:

| Loading 3 million orders | Processor time of the process, s | Loaded after, s |
|---|---|---|
| On all cores, as it was | 8.1 to 9.6 | 0.9 |
| The same with only the quick compiler, which would hold a busy shard at its speed | 1.5 | 0.6 |
| A thread for each 64 MiB, and fewer calls for each record | 2.9 | 0.8 |
| For each 128 MiB: kept (`c3e88750`) | 1.6 | 0.7 |
| For each 256 MiB | 1.4 | 0.7 |

A funds member's load fell from 15 to 20 s of processor time to 7.6. One thread for each 256 MiB made it 0.2 s slower.

## A cache that knew too much

The JVM compiles each method that was hot in the rehearsal at its first call (HotSpot's `compilationPolicy.cpp`). The rehearsal played every role and command,
and with no cache of its own it made the JDK's class generator hot too. So each matching process compiled 2,600 methods, most of which only start-up runs.

The light cache is now recorded from one real matching process, with ten times the usual thresholds and without the class generator (`ff902f77`). The cluster
file is read without Jackson's mapper, and Netty allocates through `Unsafe`, which generates no code. With the fewer loading threads, a storm then cost 77 s, of which the quick compiler had 12 in place of 30.

| Also tried | Result |
|---|---|
| The higher thresholds for all code | What runs once a turn was no longer in the cache, and was optimised in every process soon after. It now counts as hot sooner (`f456f6c0`) |
| Leaving the JDK's zip code out of the cache | The optimising compiler took it up instead |
| Mapping the cache at a fixed address | A quarter fewer page faults, and no less time |
| Optimising after 4 million calls, not 1 | 3.6 s against 4.3 and 3.8, but with less to replay. It would slow the steady state |
| `shard_replay_bytes` of 2 MiB | 4.9 s, with 200,000 accounts. No gain |
| Twelve compiler threads for funds; only the quick compiler | 7.2 s; 9.8 s, against 6.5 |

## The stop of 4.2 ms

That is one tick of a 250 Hz scheduler. Starting a snapshot wakes a worker, which Linux may run in its waker's place. Workers and compilers now have the batch
policy, which forbids that (`2d4155f6`). The cause is inferred: the stop was 1.2 ms in both runs since, but 0.2.0 also had 1.2 ms on a quiet host. The slowest results
were 19 and 43 ms, both in the phase that begins by killing a twin. The 170 ms of an earlier run was not seen again, and is not explained.

## Settlement's restart slowed everyone

Since settlement takes only trades, its replay limit was never reached, and it snapshotted after 800 MB of shard logs. A restart had the shards that clients wait for
decode all of that again, in cold code, and the live p99 was 270 ms. It now owes a quarter of its size, catches up from the standby twins, and a process that clients wait
for rests after each piece of such a search (`fa356643`). The three were not timed apart. The p99 was then 8.7 ms, and the restart took 3.0 s for 4.2.

## The live twin's latency: missed

The live p99 in `replay-storm-one-twin` should stay within twice its usual value. Single runs on Zen 3, with 200,000 accounts unless noted.

| Design | p99 before, and during the restart, ms | Ratio |
|---|---|---|
| As it is | 4.4, 10.9; 3.8, 11.3 | 2.5; 3.0 |
| Consumers stay with the warm twin for 12 s | 5.3, 12.0 | 2.3 |
| That, and the restarted processes have the batch policy from their start | 6.0, 14.9 | 2.5 |
| That, and they are confined to six cores, so that they take 5.7 s in place of 3.3 | 3.7, 9.4 | 2.6 |
| Funds serves standbys' replays in pieces a quarter of the size (`fa356643`, removed in `13cacf32`); 2 million accounts | 4.7, 13.9 | 2.9 |

The three in the middle were trials of a few lines, and are not in the history. **Wrong guesses:** that the restarts take the live processes' cores, that the cold twin is
used too soon, and that replays lengthen the followers' turns. None explains it alone. Results are slow for about a second whatever the restart takes. The next step is to leave the
twins down for some seconds first, which would tell the effects of the kill from those of the start. While they die the p99 is 24 to 35 ms, which is the failover itself.

## Figures

On a quiet 32-core Zen 3, at `f0bc7418`, at full size, one run each. The clients' record was checked and had no violation; the closing audit was left out. The figures of 0.3.0 are from other hosts.

| `chaos` | Seed | Figure | Target |
|---|---|---|---|
| `snapshot-stall` | 494350043 | 1.3 ms. Since their starts, any snapshot of those processes 2.5, of funds 2.9, of settlement 4.1 | T8 met |
| `replay-storm` | 883689038 | 4.6 s | T9 met |
| `replay-storm-corrupt` | 781047787 | 5.9 s | Within 15 s |
| `replay-storm-one-twin` | 524536837 | Live p99 4.7 ms before, 26.5 while they die, 13.9 while they restart | **Missed** |
| `restart-times` | 19178248 | Funds 4.5 s, settlement 3.0 s, the cluster 8.0 s | T10 met |
| The highest peaks of all five | | Funds 1,779 MiB, the deep shard 525, other matching 172 | T12 met |

Half an hour earlier, on a disturbed Zen 3, storms took 3.8 to 4.9 s, and `restart-times` gave 4.8, 4.2 and 7.9 s. No aim is met, and the margins are thin.

**A funds member can still take over 5 s.** Killed as its snapshot began, with 3 million open orders as well, it took 6.5 s on that host: 0.5 to start, 1.2 to load and
4.8 to replay, on one thread, at about 600 ns a request. The limits of snapshots have since been drawn from 70 to 85% in place of 60 to 100%, which cuts the longest replay by
15%; that case was not timed again. Snapshots twice as often would by estimate cost a quarter of a core. The cure is a replay on several threads.

## Ten times the size

On the crowded host, with 20 million accounts and about 24 million resting orders, when the run was ended to spare the host's memory.

| | Usual size | Then | By the manual's sizing |
|---|---|---|---|
| A funds member | 1.7 GiB | 10.6 to 11.0 GiB | 10.5 GiB |
| Settlement | 0.9 GiB | 5.7 GiB | 5.5 GiB |
| The deep shard's process | 0.4 GiB | 1.8 GiB | 1.8 GiB |

The count of orders is worked out from the shard's memory, so the last row proves nothing by itself. Loading the last snapshots took 27 s of processor time for 8.1 GiB of funds,
against 7.6 for 1.5 GiB, and 18 s for 5.5 GiB of settlement. Whole restarts were not timed at this size. A second run, for 30 million orders of one key, stopped getting results
on a host at a load average of 130. It could not have finished anyway: [one key may have](../docs/funds.md#shares) 28 million.

A deposit past the limit of accounts was retried for a minute, and then ended as "timed_out: no reply from funds; at_capacity". It now fails at once and says why (`f0bc7418`).

## The storm is slower than in 0.5.0: partly explained, not fixed

Single runs of `chaos replay-storm` took 6.2 s at `21d066b3` against 0.5.0's 4.65, both with 200,000 accounts, and 5.4 s at `06a892a9` at full size.

To find out why, one matching process was restarted in a cluster of two shards, with a crowd's options and the light cache. It held 5 MB of logs and had nothing to replay.
0.5.0 ran beside it at the same moment, on the crowded host. These are medians of four such pairs, over the first 4 s.

| | 0.5.0 | Now |
|---|---|---|
| Processor time, ms | 1,270 | 1,480 |
| Of that, the main thread | 613 | 565 |
| The compilers | 472 | 521 |
| The threads that load | 74 | 125 |
| The archive's thread | 15 | 82 |
| Page faults | 15,400 | 17,600 |
| Resident MiB | 119 | 134 |
| In one pair of another series: classes loaded; those not from the cache | 3,739; 169 | 3,982; 150 |

So a start costs about 15% more, from 6 to 20% in single pairs. Forty times 0.2 s on 32 cores is a quarter of a second, **a third of the smaller gap**.
One pair that first replayed 240,000 requests took 2.97 s against 2.80, so replaying seems no dearer.

- **Shards have archives now.** `ArchiveCopier` does not remember how far it had read back, so it goes through the kept log again as the process starts. That should grow with the log, and so
  weigh more at full size. It is the first suspect for the rest.
- **Loading costs more.** The further page faults come from the tables' first 16 MiB, which have small pages [outside the heap](off-heap-tables.md). They did not prove to be the cost.

| Tried, five pairs each | Processor time against 0.5.0 | |
|---|---|---|
| Copying to the archive begins 10 s after the start | 1.12, from 1.08 to 1.14 | The archive's thread took 25 ms. Not kept: the total is within the noise, and it would also delay trimming and the report of a failing archive |
| Huge pages from the tables' first byte | 1.28, from 1.10 to 1.46 | Page faults fell to 15,500, but loading was no cheaper |

**Wrong guesses:** that a JVM option had made the cache unusable, or that its rehearsal missed the new classes. 0.5.0 had `--add-opens` too, and fewer classes miss the cache now.
The warming of heap and tables begins 6 to 12 s after a matching process starts, which is too late to matter.

Not measured: a deep book, the funds members that serve forty replays, and forty processes syncing one archive. The next step is to sample every process's threads in a storm at full size,
alternating with 0.5.0, with and without the late copying.

### Three storms, thread by thread

`chaos replay-storm --accounts 200000 --warmup 3 --check-later` ran alternately with 0.5.0 on an idle 32-core machine, with no violation. `storm.py` in `8c5fb92b` (branch `measure/storm`) and `4db4893a` (`measure/storm-0.5.0`) sampled it.

| | 0.5.0 | Now |
|---|---|---|
| Recovery, s | 4.9; 5.4; 5.1 | 6.4; 6.3; 5.3 |
| The median process is live after, s | 3.3; 3.9; 3.5 | 4.1; 4.2; 3.6 |
| Log regenerated, MB | 103; 108; 108 | 128; 142; 109 |
| Processor time of the 38 small processes in the first 4 s | 76 to 80 s | 79 to 83 s |
| Of the funds members | 20 s | 18 to 21 s |

The deep shard's twins were last every time, 1.5 to 2.3 s after the median. **The two slow runs had a quarter to a third more to regenerate, and the run that had as much as 0.5.0 was as quick.**
So the lead is now how much lies after the snapshots when the kill comes, more than what a start costs. Three runs do not prove that, and why there is more was not found.

`ArchiveCopier` was a **wrong guess** for most of the gap. In one storm on the crowded host, the small processes' archive threads took 2.5 of 80 s, against 0.7 of 74.

## The storm in 0.7.0

One storm on an idle machine, with 200,000 accounts, took 6.9 s. Its timeline showed two causes, which add up.

| Seconds from the kill | Started | Loaded | Live | Replayed |
|---|---|---|---|---|
| The median process | 1.0 | 2.5 | 3.5 | 0.5 MB |
| The deep shard's twins | 1.2; 0.9 | 3.8; 4.0 | 6.4; 6.9 | 20; 24 MB |

**Starting.** The forty processes used 94 s of processor time in the first 4 s, of which the optimising compiler had 23. Linux shares the cores equally among them, so the deep shard loads at the crowd's pace.
The floor is that sum divided by the cores. A profile showed that the newer zstd-jni, taken for its security fixes, binds 56 functions through the foreign function API.
That generates classes, and so makes the JDK's class generator hot. The jar also has classes for Java 21, which call the same library through JNI.

| One process that loads three small snapshots; medians of five, ms | Processor time | Optimising compiler | Loading thread |
|---|---|---|---|
| As it was | 1,233 | 284 | 264 |
| zstd through JNI (`-Djdk.util.jar.version=21`) | 897 | 153 | 95 |
| That, and ten times the optimising compiler's thresholds: kept | 780 | 64 | 89 |
| Fifty times | 760 | 30 | 98 |
| JNI, and no specialised downcalls | 1,002 | 151 | 124 |

Higher thresholds [once lost](recovery.md#the-compiler). With the light cache they no longer do, since hot code waits in its quick form and not in its profiling one.
The property also gives Jackson and Bouncy Castle their classes for Java 21. Stripping zstd's jar would spare them that, but would change a file whose checksum its makers publish.

**Replaying.** The deep shard's limit is 8 MB, but it owed three times that. The rest after each snapshot set its cycle, at 10 s, as it [once did for funds](snapshots.md#when-to-take-one).
This is probably why slow storms had more to regenerate. A shard's rest now ends after 3 s, so a deep book is saved about three times as often. What that costs its clients was not timed.

| One storm each on the idle machine, s | The median process is live | The deep shard has loaded | Its replay | All are live | Processor time in 4 s; the optimising compiler's |
|---|---|---|---|---|---|
| As it was | 3.5 | 4.0 | 2.9, of 24 MB | 6.9 | 94; 23 |
| Cheaper starts | 2.7 | 3.0 | 2.7, of 23 MB | 5.8 | 79; 6.6 |
| And the shorter rest | 3.2 | 4.1 | 1.2, of 8 MB | 5.4 | 79; 7.9 |

**The goal of 4.5 s is missed.** The best load and the short replay would add up to 4.2 s, but no run has shown both. In the last run the funds members and the generator used twice their usual processor time, and why is not known.
The deep shard takes 2 to 3 s to load with under 1 s of processor time. The next suspect is the disk, since every process drops its log from the page cache and reads it again.

### It is the processor, not the disk

One storm on a quiet machine took 5.3 s, with the median process live at 3.3. The forty used 85 s of processor time in 4 s, so 32 cores can't finish before about 2.6 s.
The deep shard's threads spent over 2 of their first 3 s waiting for a core, and its replay then runs alone.

| Tried | Result |
|---|---|
| Starting the processes with the most to load first, and the rest as cores come free (branch `trial/start-order`) | 5.1 s, which is within the noise. The deep twin still waited 2 s, and a late starter with 4 MB to replay took 4.6. Not kept |
| A lower priority for small processes while they start | Not built. Without privileges a process can't take its priority back |

What is left is a cheaper start, since a main thread takes about 1 s and the compilers 0.7, or fewer processes with more shards each.

### Where one storm's seconds go

One storm at full size on the idle machine took 5.9 s (`8ec5f432`, with `try/storm.py`). At most two cores were idle until 4.5 s.

| | Started | Loaded | Live | Processor time in the first 4 s |
|---|---|---|---|---|
| The median process | 1.0 | 1.9 | 3.8 | 85 s for all forty: main threads 44, the quick compiler 20, the optimising one 10, loaders 4 |
| The last small one | | | 4.6 | |
| The deep shard's twins | 1.0; 1.2 | 4.6 | 5.9 | No more than a small one. They need about 3 s each, and had half a core until the others were done |
| The funds members, and the generator | | | | 20 s and 10 s, much of it polling on cores of their own |

So the floor for this work is about 4 s, and the last 1.3 s are the deep shard's replay of 9 MB, alone on the host.
**Wrong guess:** that the funds members set the pace, since each of 82 twins has them search the whole log since its snapshot. They looked at 5.7 million entries, but that took each only 1.2 s.

A profile of a small process is flat. Of about 1.3 s until it is live, the quick compiler takes 0.3 for 1,500 methods, Netty's first calls 0.15, and matching in cold code about 0.2.

| One restart, on the crowded host; medians of five or seven (`try/start.py` in `10e0da82`) | Processor time until live, ms |
|---|---|
| As it was | 1,282 |
| A fixed machine id for Netty. Part of this is a warning that only a host with no network card prints | 1,204 |
| And the JDK's selector provider named, so that it searches no jar | 1,136 |
| And rarer reports from compiled code, which had sent a hundred tiny methods to the optimising compiler: **kept** | 1,016 |
| In place of that last: native libraries unpacked beforehand; no huge pages; a longer stay in the interpreter | 1,092; 1,117; 1,163 |
| From the first row: less inlining in the quick compiler; none; no compiling from the cache's profiles | 1,323; 1,411; 1,387 |

These runs differ by about 40 ms. Unpacking the libraries would need another step in the build, for no more than that.
In one storm with the kept options, on a machine that lost 39 s to its neighbours, the median process was live at 3.3 s and the last small one at 4.3. The deep shard still took 5.6.

### Starts that are really paced

The earlier trial hardly held anything back: its median process started at 1.1 s, against 1.0 without it. `StartSchedule` starts the eight with the largest snapshots at once, on 32 cores, and the others one by one.
Six storms ran in one cluster of 200,000 accounts, on the idle machine (`31c3d0c2`, with `try/storms.py`). The first is the scenario's own. In the later ones all shards had last been saved together, so they had twice as much to do.

| In order | At once; then one every | Regenerated, MB | The deep shard is live, s | The other 38, s |
|---|---|---|---|---|
| 1 | 8; 62 ms: **kept** | 106 | 4.2 | 4.3 |
| 2 | All | 219 | 5.6 | 4.9 |
| 3 | 8; 40 ms | 233 | 5.0 | 4.7 |
| 4 | 4; 75 ms | 247 | 3.7 | 8.1 |
| 5 | All | 195 | 5.3 | 5.0 |
| 6 | 8; 62 ms | 240 | 4.4 | 5.4 |

So the busiest pair is back about a second sooner. All are back within 4.5 s in the one usual storm, and with twice the work the pace gains nothing in all. The 8.1 s of the slowest pace is not explained.
It helps only where one command starts the crowd. Under systemd they still start together.

What is left is the 75 s or so that forty JVMs need to start and to run cold code. Compiled code in the start-up cache, which JDK 25 lacks, or fewer processes would remove it.

## Memory is higher than in 0.5.0: traced, not fixed

On an idle machine, at `a5fc1bd6`, the default layout's matching processes peaked at 573 and 518 MiB, against 0.5.0's 451 and 429. Funds and settlement were within about 2%.
One such process, which holds about 27 twins, was then taken apart by `smaps` and a class histogram. It is one run each on the crowded host, with 100,000 accounts.

| MiB | 0.5.0 | Now |
|---|---|---|
| Resident | 280 | 374 |
| Arrays of longs in the heap, which in 0.5.0 are the tables | 60 | 5 |
| Tables outside the heap, with 12 kept warm | | 108 |
| Arrays of bytes | 24 | 38 |
| All else | 196 | 223 |

So half of the rise is in the tables, at about 1.5 MiB a twin. By the code, each array takes a chunk of up to 256 KiB at its first write, a shard has more arrays now, and its pages of levels take up to 2 MiB.
Each twin's archiver also has 320 KiB of buffers, which is 8 of the 14 MiB more in bytes. **Wrong guess:** links in shared memory. A funds member had 1.5 MiB of them.

Not tried: a smaller first chunk, which changes the address arithmetic of every table; one archive buffer for a process; and a smaller margin in `HeapWarmer`, now that the tables have their own.
