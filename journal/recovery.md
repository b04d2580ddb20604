# Recovering at full size

The first full-size figures were 9.9 s for a replay storm, 27 s for a funds follower and 34 s for the whole cluster. Little of that was
replay. [Benchmarks](../docs/benchmarks.md) has the current figures.

## The compiler

In a storm each matching process used about 7 s of processor time, and 5 of them went to the optimising compiler: 200 s in all, on 32
cores. Five sets of JVM options ran side by side in one `venue` cluster at 150,000 messages a second, eight processes each. The figures are
medians of processor time in ms, over the first 45 s.

| Options | Optimising compiler | Main thread, in the last 5 s |
|---|---|---|
| As they were | 4,964 | 476 |
| Only the quick compiler | 0 | 668 |
| Without the profiles in the start-up cache | 2,855 | 462 |
| Less inlining: kept | 1,383 | 504 |
| Both of those, and fewer optimisations | 1,301 | 473 |

The last gives up escape analysis, on which paths that must not allocate may rely. Layouts with few matching processes keep the usual
inlining, since there each process is busy and there are few to compile.

The compiler still took half of a storm. The start-up cache's profiles send every method that was hot in the rehearsal straight to the optimising compiler,
in all forty processes, although most shards get a few thousand requests a second. These ran one after another in one `venue` cluster at full
size, on a 32-core virtual machine, in two sittings. Processor time is that of all forty until the last was live.

| Options | All live, s | Processor time, s |
|---|---|---|
| Less inlining, as above | 9.3 | 181 |
| Without the cache's profiles | 9.3 | 179 |
| That, and ten times the optimising compiler's thresholds | 12.5 | 166 |
| Only the quick compiler | 4.8; 4.8 | 87; 76 |
| The light cache, profiling after a million calls: kept | 5.7 | 103 |
| The same after ten million | 6.5 | 100 |

Higher thresholds lose because the code waits in its profiling form, the slowest of the compiled ones. The light cache is recorded without the
optimising compiler. The JDK then compiles each method that it knows without profiling, and starts to profile only after `Tier2ProfileDelayFactor` times the usual
count. The quick compiler alone is faster still, but would hold a busy shard at its speed for good.

Of the remaining second that an idle process takes to start, a tenth was the zstd library binding its functions through the foreign function API, and the compiling
that this set off. Its earlier releases use JNI.

## Loading

A large state was loaded by first touching memory and then indexing, both mostly on one thread. The heap is now backed on all cores, the threads share one table's
index by compare-and-set, and the log's end is read meanwhile. With 2 million accounts, a funds member or settlement has loaded 1.1 to 2.0 s after it starts.

## The live twin's latency

With one twin of each shard restarting, on a host that the traffic alone keeps two thirds busy, the live p99 was 10.6 to 15.4 ms, against 4.9 to 5.5 just before and 7.6 to 8.5 between rounds.

| Tried | Live p99, ms |
|---|---|
| Consumers stay with the surviving twin for 7 or 8 s more ("pipeline: keep consumers with the warm twin while the other settles in") | 11.4, 14.5, 12.3; without it 15.4, 10.6, 11.3, 10.9. Removed |
| That, and the restarting processes at the lowest priority | 8.9. Not built: without privileges, a thread cannot raise its priority again |

## Bugs of pacing

- **One block a turn.** A replay's turn ended with its block of the funds log, which holds about 130 batches and a few KiB for the lane. Eighty
  replays of 100 MB each then needed 30,000 turns of two busy followers, while the shards sat idle. That is the likely reason why shards went live 8 s after
  the leader in a cold start. A turn now runs on through the cached blocks. In single runs on 32 cores, the cold start
  then took 10.2 s against 14.8 and 20.7. A storm on 15 cores took 5.3 s against 7.8, with the zstd change too. On 32 cores with more waiting for the host, one took 8.5 s
  against an earlier 5.7, and the live p99 beside restarting twins was 25 ms against 6.9 before; neither was explained.
- **A follower that never caught up.** It applied 32 KiB a turn when over 2 MiB behind, and 1 KiB otherwise. Feeding forty processes, it has too
  few turns for 1 KiB to keep up, and it counts as ready only within 256 KiB. That explains the 27 s, which `small` never showed. Pieces now grow
  with the backlog.
- **Replays in crumbs.** Forty replays shared 1,024 entries a turn, so each message carried about 25. They now take turns.
- **A replay that waited for itself.** While it read from disk it sent progress, which shut the 5 ms gate that its entries also used.
- **Scrubs at the worst time.** Every restarted process read all its logs at up to 256 MB/s while it was catching up, and all did so again
  together every ten minutes.
- **An empty cache.** After a cold start, eighty twins each read the funds log from disk, through one thread, and half of them went live 8 s after the rest. The cache now keeps what opening the log
  reads, and the first replay that misses it fills the rest. The one run since, on a host that was short of processor time, was no faster.

## Gaps while settlement lags

One early run showed a gap of 8.3 s near the end of a drain. On a file system in memory, no run showed one. On a disk mounted with `discard`, the
end of a drain let all eighty twins trim at once. The device's counters showed 1.9 s of discards for 752 MB, and the clients' p99 was 67 ms in the
next seconds against 12 ms before. Ordinary running freed some 35 MB a second in the same way. Shard logs now reuse trimmed files, and other
space is freed in pieces.

That is the likely cause, but the 8.3 s itself was not reproduced. A later run of the old code had gaps of 12 s and 59 s in the middle of the lag,
with no large discard. The scenario's own thread, which lists files, stood still for as long, so the file system or the whole virtual machine had
stopped. It was writing about twice as much as it does now, and the runs since have not shown it again.

## Settlement's replay

A profile of a drain put four fifths of the thread's time in the machine, and the largest part of that in waiting for balances. Entries hold
two or three requests, too few for their cache misses to overlap, so changes are now gathered across the entries of one turn. Nothing is
published until they have been made and checked. Decoding on a second thread was not built.

Seven tenths of the changes are to the market makers' thousand balances, which now have their slots remembered, so that only the others are gathered and
fetched. In one profile each of the same 431 MB on a crowded host, the thread's time fell from 5.6 to 5.1 s. Of that, balances and decoding each take about a
quarter, and the network an eighth. A drain in 60 s would need those on threads of their own.

## A follower that is far behind

A restarted funds member applied at most 32 KiB a turn, and its turns were few, since it also serves forty processes. Over 192 KiB behind, it now applies an eighth of
its backlog, up to that much. In single runs on 15 busy cores its restart fell from 8.2 to 4.7 s. On 32 idle cores it then took 6.0 s, so the goal of 5 s is not safely met.
