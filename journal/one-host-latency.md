# Latency on one host

## The problem

At 300,000 messages a second the baseline's result p99 was 39 ms at best, against a goal of 2 ms. A temporary build logged
every turn, sync and collection over 1 ms and every result over 2 ms on one clock, so that each slow result could be laid
beside its causes.

Figures are from an idle 32-core virtual machine with one virtual disk, unless they say otherwise. No
conclusion could be drawn from the shared machine: there the same build gave a p99 from 11 to 260 ms.

## What helped

| Change | Result p99, three runs each, alternating |
|---|---|
| Baseline | 39, 203, 10,256 ms |
| Direct writes; spare segments written as the log grows; feedback and applying in small pieces; the election fix (`1c6679b`) | 6.0, 9.5, 10.2 ms |
| Then faster state machines, and batches sent in the middle of a burst (`2630439`) | 7.4, 7.5, 9.7 ms |
| Then shard logs and snapshots synced rarely (`5c744c2`) | 6.8, 6.8, 8.1 ms |

The last two rows come from another pair of runs than the first two, 10 s each and not 15, so only rows of one pair compare.

**The disk is one queue.** A C program appending 2,000 bytes, three copies at once, took 219 µs for a buffered write and
sync, 170 µs for a direct one, and 79 µs with no sync. Syncing a growing file took over 1 ms, and shard logs did that 130
times a second, with funds' syncs waiting behind them. Writing them directly and syncing only for a snapshot cut their
slow writes from about 1,290 to about 100 in 10 s. Funds' own slow syncs, 250 to 800 in 10 s, did not clearly fall.

**Wrong guess: large pieces once behind.** A follower first applied 32 KiB a turn when it was 4 ms behind. Those turns
took 3 to 6 ms, during which it fed no shard, which kept it behind. A follower has so little else to do that small pieces
always keep up.

**Wrong guess: a larger young generation.** 64 MiB made collections rare, and made one of them take 30 to 120 ms, enough to
lose an election. Snapshot buffers were just under the size at which arrays skip the young generation, so a backlog of
them was copied. They are now just over it.

## What did not help

| Option, with 100,000 accounts | Result p50 / p99 on a quiet host |
|---|---|
| Batches at least 100 µs apart (kept) | 1.9 / 8.5 ms |
| 350 µs apart | 1.8 to 1.9 / 6.5 to 6.8 ms |
| 100 µs, and loopback writes at least 40 µs apart | 1.4 to 1.8 / 5.9 to 8.2 ms |
| 350 µs, and the same pacing | 1.7 to 2.1 / 6.8 to 15.8 ms |
| `venue`, 600 µs apart | 5.3 / 32 to 61 ms |

Those runs had 6 s of warm-up, and the compiler was still using half a core in each funds process, so the differences are
within the noise. The gap is a setting, and the pacing was a one-line change to `Pacer`. Huge pages for funds showed no
gain on the shared machine.

That left a p99 of 6.5 to 7.0 ms. [Bursts](bursts.md) and [cores](cores.md) go on from there.
