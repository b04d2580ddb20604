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

## Bugs of pacing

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
