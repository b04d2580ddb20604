# Sharing a disk with the funds log

**Decision: background work moves 256 KiB a trip, has one trip under way at a time across all processes on a device, and rests after a slow sync of a funds log. It pays for every wait out of its own slack.**

## The problem

Through FIX alone, at 300,000 a second on one host, 0.7.0's p99 was 84 to 624 ms, and the target is 15. A result waits for two commits, and funds' log writers stood in one write or sync for up to 400 ms.
[The earlier study](fix-at-the-peak.md) had cut the archive's bytes. Each thread still paced only itself, so some twenty of them, in ten processes, could all have a piece at the device, and an archiver that fell behind went at full speed.

## How it was measured

Commit `c8c6f3397` notes every call to the disk in mapped files, and its `verify/bench/disk-trace` joins them. A run is FIX alone at 300,000 a second with 2 million accounts, for 35 s after 14 s of ramp, on an idle host of 32 cores with one virtual disk.
These runs end before their answers are checked. A *job* is a funds member's write and sync, and its percentiles are weighted by time, as a request meets them.

## The limit

One thread on this kind of disk, on a crowded host, median µs:

| KiB | 32 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| A write over old blocks; into new ones | 89; 144 | 128; 136 | 173; 223 | 621; 896 |
| A read | 91 | 138 | 166 | 691 |

So a trip costs about 80 µs, and a kilobyte 0.45. Background work made nearly 7,000 trips a second, which by this count is most of the device's time. In pieces of 256 KiB the same bytes need under half of that.
A job alone takes about 0.25 ms, and 0.5 if it extends its file. Freeing a mebibyte takes 0.5 to 1.5 ms.

## Who uses the disk

In one run before these changes, but for gathered writes. After them the bytes are the same, except where snapshots and zeros give way.

| | MB a second | Bytes a request | Trips a second | Bytes a request afterwards |
|---|---|---|---|---|
| Funds' logs, three times | 152 | 510 | 6,350 | 500 |
| Zeros ahead of them, until the log is first trimmed in bulk | 82 | 270 | 1,250 | 200 to 280 |
| Funds' snapshots | 64 | 210 | 750 | 110 to 140 |
| The shards' logs, twice | 56 | 190 | 820 | 180 |
| The funds log's archive: written; read back | 46; 50 | 150; 170 | 750; 1,090 | The same |
| The shards' archives: written; read back | 27; 41 | 90; 140 | 420; 880 | The same |
| The shards' logs, read for their archives and indexes | 49 | 160 | 950 | The same |
| All that the device wrote | 445 | 1,480 | | 1,340 |

The last column is from the one run of the chosen design. "The same" is from the runs beside it, or by design. In a smaller run on a crowded host, zeros and snapshots took 260 KB a trip where they had taken 65 and 85, and the shards' logs 116 and not 68.

The slowest spells came late in each run, after about 12 GB had been written, and every call was slow in them. That fits a host which has begun to hold back its guest's writes, but the host could not be seen.
No loop waits for the disk: in 25 s of a trace of system calls, those of funds, matching and a gateway only read `/proc`, and asked for the free space.

## Options

With pieces of 64 KiB, and two runs each:

| | Result p50 / p99, ms | A job's p99 | Verdict |
|---|---|---|---|
| Gathered writes only | 11.0 / 238; 6.7 / 729 | 29; 369 | |
| No zeros are written ahead | 6.9 / 97; 7.3 / 46 | 20; 15 | Lost. It spares 80 MB a second, but the spells stayed, and each sync takes longer |
| Background work waits while a call of a log is over 0.8 ms old, and always keeps to pieces | 5.9 / 183; 5.4 / 34 | 123; 7.2 | Lost. When that call ends, all threads come at once |
| One piece at a time, across processes | 9.4 / 275; 8.8 / 468 | 20; 7.6 | Lost. Background work starved, the shards' logs among it, and the archiver left its pieces |
| Two at a time, always in pieces | 6.5 / 19; 7.1 / 30 | 2.7; 6.9 | The best of these. But every thread waited for three quarters of its time, and snapshots and indexes fell behind |
| The same, with the archive and all reads in 256 KiB | 7.2 / 36; 7.9 / 33 | 10; 7.1 | |

Then with pieces of 256 KiB, shards' logs that never wait, and waits paid from slack (`37037a5c9`), for 31 s each. Runs that lost 30 s or more to the host's neighbours are marked *.

| | Result p50 / p99, ms | A job's p99 | |
|---|---|---|---|
| The larger pieces alone | 5.1 / 90; 7.6 / 71 | 24; 21 | |
| And two seats | 14 / 72 *; 10.6 / 58 | 17; 24 | |
| And a rest as long as the slow job | 41 / 932 *; 5.6 / 22 | 33; 5.0 | The next two rows change this one |
| The idle follower gathers 256 KiB, and not 64 | 8.0 / 71 | 18 | No gain |
| Log writers keep off the disk's core | 7.2 / 128; 19 / 314 | 43; 44 | Worse. **Wrong guess:** that their waits for that core were the median |
| **One seat, and a rest three times as long** | 9.2 / 28 * | 5.2 | Chosen. The only one with no slow spell, although its host was noisy |

That choice rests on one run, and on the trend of the rows above it. Its two changes were not timed apart. It costs snapshots their pace: they wrote 33 to 41 MB a second and not 60, so a restart at that load replays up to twice as much, by count.
Its effect on calm binary traffic was not timed by itself.

## What was built

| Change | Why |
|---|---|
| A log gathers all that a sync waits for, up to 4 MiB a write (`DiskFile.writeGathered`) | It used to get one block of 256 KiB for each turn at the device, and so could stay behind. Two early runs had a p99 of 62 and 67 ms against 116 to 1,766, on quieter hosts |
| Pieces of 256 KiB, for snapshots, zeros, archives and indexes. A shard's write across two blocks is one trip | The table of the limit |
| One seat (`SharedDevice`), in a table of times in shared memory | A file lock would stay with a paused process. A time lapses |
| A rest of three times its length after a job that took four times the log's usual (`SyncTimes`) | A fixed threshold would be wrong for every other kind of disk |
| A thread waits no longer than it has spent away from the device (`DeviceTurns`) | A fixed share of its time would cut its throughput just when it has a backlog. Snapshots and zeros may wait three times that, since they only come more seldom |
| Freed space goes in pieces of 1 MiB, more often | A piece was a thirty-second of the backlog. Eighteen a second held the device for 4 to 9 ms each. Not timed by itself |

Shards' logs and reads for consumers take no seat. Their bytes cannot be put off for long, and [consumers must not starve](bugs/busy-shards-starve-their-consumers.md).

## Weighed, and not built

| Option | Why not |
|---|---|
| Rarer snapshots | A restart would replay more, and the log would be kept for longer, which takes more zeros |
| Writing a snapshot over the one that it replaces | It would spare freeing 23 MB a second. But a backup or another process may still be reading that file |
| Sharing the reading back of shards' short stretches | About 15 MB a second of reads, and no writes |
| The kernel's I/O priorities | They order a queue in the kernel. Here every request goes straight on to the device |

## What stands in the way

**The target of 15 ms is missed.** The best runs had 19 to 28.

1. **Bytes.** Seven runs of ten had their slow spell in the last 8 s, after 12 to 14 GB, whatever the variant. Giving way shortens a spell's jobs, but 280 MB a second of logs and archives cannot be put off. Runs of a minute have more of that than these had.
2. **The rest of the path.** In the best runs a job's median was 0.6 ms and its p99 2.7 to 5, and a result's 5.6 to 6.5 and 19 to 22. So two commits are under half of the p99, and a fifth of the median.
