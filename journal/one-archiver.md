# One archiver, and the record of requests

**The problem.** Up to 0.5.0 nothing archived the funds log until a backup had been taken, so an order that never traded
[left no record](bugs/history-denies-a-cancelled-order.md). And there were two archivers. `Archiver` and `ArchiveScrubber` kept the ledger, by sealed
segments and from its origin. `LogShipper`, `ShippedScrubber` and `PartingCheck` kept the funds log, by its tail and from the last backup. With
`archive_funds_log=1` both ran on the same files. A record of 30 days is neither: it follows the tail, and starts anywhere.

## What differs between the two logs

| | The ledger | The funds log |
|---|---|---|
| Is sent | By sealed segments, which appear whole | Each second, into files that grow |
| Starts | At its origin | Where the earliest member's archive does |
| Expires | Never | By `ArchivePolicy` |

All else is one code: holding the log, the guard against unmounted storage, the routine check, mending from other copies, the audit and the notes.
The message `READ_SHIPPED` is gone, and so are four methods of `Store.Owner`, for one: `archiveScope`. A standby needs only to give that.

The code is no shorter: about 1,900 lines before and after. What the merge saved went into expiry, copying the record to a new host, and replacing a bucket's objects safely.

Letting the ledger's files grow too would have saved no code, since a bucket needs whole files anyway. It would have cost the rule that a short ledger file is damage.

## Expiry keeps no state

Members that share a folder drop each other's files, and members with their own copy from each other. A mark of how far each had dropped was the first
idea. But a member cannot see another's mark, so it would take the other's expiry for damage, or fetch back what it had just dropped.
So the rule is a function of the files: all before a file may go if that file *begins* over 30 days ago, and no later than the older backup. The first file that is kept then proves by itself that
nothing earlier is wanted. Where it does not, the member asks the others where theirs start. That one question serves a new host and an upgraded venue.
Its cost: the loss of the oldest files of a shared folder is not told from a late start. `history` then says from when it knows.

A wrong guess: that an upgraded venue's record is one stretch. Three of the nine folders of earlier releases had a log with a hole, after entries that the others had trimmed.
Those were archived, and the audit then failed for the hole, as it would have for 30 days. So a member notes when it began to keep a record, and answers only for what is later.

Age goes by the lesser of the wall clock and the log's own time, so that one wrong clock expires nothing.

## A full device

| Option | For | Against |
|---|---|---|
| Drop the oldest days | Trading goes on | The record is lost in silence, by default |
| Hold the log, and in the end refuse orders | Nothing is lost, as for the ledger | Small storage stops a busy venue |

Real venues get the second. A test cluster writes 3 GB a minute under `bench` at 2 million a second, so it gets the first, and a size of 2 GiB: `archive_funds_bytes`.

Both were run on real processes, with everything on a device of 40 MB. With no size it refused orders with 7% free, and every process stayed live. With a size it took all 1.9 million requests.
At first it dropped all but its last file when the device ran short, and called the archive failing meanwhile. It now drops the older half.

Where the archive is on the data's device, it pauses with 2 GiB free, and the held logs then had 12 GiB of budget to fill that with. No process held half of the device, so each called itself
sick and none refused orders. An archive that is out of room now counts as its member's.

## What it costs trading

`bench` at 300,000 requests a second, for 25 s, on an idle host of 32 cores with the archive on the logs' device. The two builds took turns.

| Result, µs | p50 | p99 | p99.9 |
|---|---|---|---|
| No archive of the funds log | 1,113, 901, 969 | 3,253, 2,143, 2,245 | 7,355, 4,187, 3,885 |
| With it | 821, 983, 969 | 2,227, 2,571, 2,615 | 4,085, 5,047, 4,411 |

The host took processor time from the first run. Against the other two, the p99 is 0 to 20% higher. That was before checkpoints.

## What a start waits for

`ready-to-stop` waits until the other members have checked their archives. Reading takes two hours a terabyte, and 30 days at the peak rate are 20 TB. So the first pass
after a start reads what a restore needs, and judges older files by their sizes. Routine passes and audits read everything. A pass used to follow the growing end, which for funds
is faster than the routine pace, and so would never have begun again.

## An old order's events

The funds log has an order's requests by account and id, but its end only by a slot of funds' tables. The first version printed the requests alone.

| Option | Cost | |
|---|---|---|
| Work out the end from the requests and the ledger | None | Wrong whenever the shard ended the order itself: post only, a self trade, a collar |
| Archive the shards' logs | 30 more bytes a request. 80 more archives that hold back trimming, and that must follow a twin when it moves | No new code, and the fastest search |
| Replay the shard from the venue's creation | None | Fails from day 31 on, and after an upgrade or a restore |
| Replay it from a snapshot in the archive | Under a tenth more. Nothing waits for it | Chosen. A rebuild of a shard can use the same |

A checkpoint is named by the venue's time when it was copied, and not by its state's stamp, since a quiet shard's state keeps its stamp while its input moves on.
The search for an order that never traded has no index, and reads its whole period.

## Storage that is mounted late

The manual lets storage be mounted until the first trade. Funds now writes from its first second, and the first version claimed the bare folder then, so such storage counted as away.
It now claims at the first sealed segment or backup, before which its log has everything, and copies again from the log's start once it has claimed.

## Small and large inputs

One run each, on a host with twice as much work as cores, so only the ratios count. The large venue had 12.6 million requests, which are 236 MB of funds log, and 344,000 trades.

| | New venue | Large |
|---|---|---|
| `history` of an old cancelled order | 1.3 s | 3.2 s |
| `history` of an order that never was | 1.4 s | 2.8 s |
| `history` of an old order that traded | | 2.1 s |
| `audit` | 2.8 s | 8.7 s |
| `restore`, through all of the archive | 2.2 s | 9.1 s |

These grow with the bytes. What grew worse was the count of files. Thirty days at the peak rate are 300,000, and each piece that was archived listed them twice, as did each page of a search.
On a folder of so many empty files:

| | Processor time a use | Garbage |
|---|---|---|
| At first | 600 to 790 ms | 400 MB |
| Without compiling a pattern for each name | 500 to 650 ms | 155 MB |
| Following the end, with a listing each 300 uses | 1.8 ms | 0.5 MB |

Following works since a file begins where the last one ends. Whatever seems to be missing is listed afresh. Under 1,000 files every use lists, as before.

## The S3 client

Four faults were in our use of a small signing library: [a stalled upload, and three in retries and signing](bugs/bucket-requests-hang-or-are-not-repeated.md). AWS's SDK has its own answers to those.
Each was timed from building the client to the end of one listing of a stand-in on loopback, in a new JVM, five times in turn on a busy host.

| | Jars | First request | Classes loaded | Resident memory |
|---|---|---|---|---|
| aws-lightweight-client-java 0.1.24 | 1, of 88 KB | 142 to 198 ms | 1,595 | 68 MB |
| AWS SDK 2.59.7, with Apache's client and without Netty's | 35, of 11.3 MB | 811 to 1,095 ms | 3,929 | 140 MB |

All of Kestrel's jars are 38 MB. The SDK would add 0.8 s and 70 MB to each process and command that touches the archive, and brings a search for credentials that must be kept switched off.
The fixes took about 40 lines, so the small library stays. Think again if a venue needs rotating credentials, or multipart uploads.
