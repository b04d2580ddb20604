# A thread for the funds machine, and snapshots off it

## The problem

One thread read, decided, took feedback, copied snapshots and sent for a whole partition. In a profile of `cb4fad6` at 550,000 a second it was
saturated: 42% deciding, 32% feedback, 20% sockets and the log. A burst of 3,000 requests took it 1.5 ms, so bursts set the p99.

Figures are single runs of 12 to 15 s on idle 32-core Zen 3 virtual machines, with 2 million accounts, stopped before the closing checks. Each table
is from one machine, and the machines differ, so only rows of one table compare. [The release's figures](figures-0.3.0.md) are checked ones.

## Seeing where the time goes

Earlier work used a temporary build for this. `bench --stages` now does it. Every entry already carries its batch's stamp, so each process only notes when
it passes on one batch in eight, and the bench joins those marks with its own times. No request carries a byte more. A batch is stamped when its last round
is handed to the machine, so up to two rounds of deciding count as committing.

## Snapshots

The service's thread copied every page of the state, and for each row that it changed first, the whole page of 512 bytes. Now it saves only that row, which
it is about to write anyway. The worker copies chunks with no lock and puts the saved rows back (`76e03a8`), so the file's contents are the same.

| Result p50 / p99, ms | 300,000 a second, two runs | Offered 1,000,000 |
|---|---|---|
| `cb4fad6` | 1.12 / 3.97; 1.22 / 4.90 | 822,000 answered |
| Snapshots on the worker | 1.04 / 3.31; 1.12 / 3.85 | 923,000 answered |

Not chosen: a shadow copy of the state that snapshots at leisure, which doubles the memory; and taking a follower's snapshot, which leaves the audit nothing
independent to compare.

The workers then took 15% of the cluster's processor time, two thirds of it in zstd. On a real funds snapshot of 630 MB:

| | Compressing, ms | Size, MB | Unpacking by zstd, ms |
|---|---|---|---|
| Whole words, level 1 (before) | 743 | 52 | 388 |
| Whole words, level −4 | 826 | 94 | 422 |
| High zero bytes dropped, level 1 | 535 | 38 | 142 |
| The same, level −1 (kept, `dcb6d82`) | 429 | 43 | 88 |

**Wrong guess:** that a lower level alone would be faster. zstd's time went on the number of short matches, which only less input reduces.

## Which work moves to another thread

| Option | Judged by | |
|---|---|---|
| Sockets on another thread | The profile: at most 12% of the leader | Not built |
| Decoding requests on another thread | The profile: 8% of deciding, and each request would cross between cores | Not built |
| The whole machine on a partner thread (`bdad4b4`) | Below | Kept |
| Feedback decoded on the loop | [Its entry](funds-cost.md) | Kept |
| Account groups | [Two builds](funds-cost.md#account-groups), `57e3a69` and `ba39f670` | Little gain in a cluster, for twice the cores |
| Matching ahead of the commit | The stages: it could hide 0.1 ms of the median and 0.3 to 0.5 of the p99 | Not built, since it needs an undo of the shard's log |

The loop gives the machine *rounds*: a copy of some requests and feedback, how things stand, and perhaps a stamp to seal with. The machine shares nothing else, so
there is no lock, and the simulator can run a round at once or later, from its seed. Two rounds are under way, so that the machine never waits for a system call.
A small round runs on the loop itself unless the partner has a core, since a wake costs more than the round. A follower hands over 4 ms of log at a time.

| Mean µs for requests around the p99, at 300,000 a second | Deciding | Committing | Matching | Reporting |
|---|---|---|---|---|
| One thread | 1,228; 1,571 | 1,421; 1,752 | 296; 361 | 352; 265 |
| With the partner, on another machine | 356; 362 | 2,832; 2,653 | 573; 449 | 423; 374 |

**Wrong guess:** that the p99 would fall by what the burst no longer waits. It did not move. The burst had hidden a tail in the syncs that was as long, and
[that](syncs.md) had to go too. Saturated, the partition answered 1.06 to 1.10 million a second. With cheaper feedback it later held 1.3 million, at a p99 of 53 ms.

## Spacing batches out

`Cadence` kept batches apart under a high load. At 600,000 a second, with no polling:

| | Cores, all processes | p50 / p99, ms |
|---|---|---|
| `cb4fad6` | 8.1 | 6.3 / 155 |
| Batches about 1 ms apart | 8.7 | 3.1 / 8.4 |
| No spacing (kept; `817cd3a` removes it) | 9.3 | 1.9 / 5.9 |

So the new design is quicker and **not cheaper**. A loop that is no longer saturated makes more and smaller batches, and a third of all time is in the kernel.

## What limits it now

The machine's thread, at about 0.75 µs a request on Zen 3, and then the followers' at three quarters of that.
