# FIX at the peak

The target is a p99 of 10 ms at 300,000 requests a second through FIX alone, with text `ClOrdID`s. **It is still missed.** After [the flat session](flat-fix-session.md) the venue stood at the edge of
saturation: two quiet runs had a p50 / p99 of 22 / 880 and 12 / 47 ms, and an earlier commit did the same in turn, so nothing had regressed. It no longer saturates. The last quiet run of the first round had **7.8 / 29 ms**, at `275b3c5c4`. [The second round](#the-slow-requests-hop-by-hop) was about the disk.

Each run below is `bench --door fix --accounts 200000 --ramp --warmup 20 --seconds 15 --check-later`, on a 32-core Zen 3 that ran nothing else, with every answer checked. They are single runs, of builds with
throwaway probes. The probes' buckets are a quarter wide, and those of blocks, commits and syncs count each once, however many requests it had.

## Where the time goes

| ms, p50 / p99 | The least | `9a9c3cc2a` | The same, with the files in memory |
|---|---|---|---|
| From the gateway's reading to funds' answer | 0.6 / 3 | 2.8 / 13 | 1.4 / 7.7 |
| To the shard's first event | 0.7 / 3 | 3.8 / 18 | 1.9 / 9.2 |
| The commit of the report's block | 0.6 / 1.5 | 2.3 / 11 | 1.4 / 4.6 |
| From send to result | 1.4 / 5 | 7.5 / 34 | 4.1 / 34 |
| Within either commit: the leader's queue | | 0.02 / 1.2 | 0.03 / 0.8 |
| The open batch | | 0.35 / 0.8 | 0.14 / 0.7 |
| From the seal to the commit | | 1.4 / 11 | 0.4 / 1.7 |
| One write and sync | | 0.58 / 5.6 | 0.01 / 0.05 |

The least is estimated. It is a binary request's 0.7 / 2 ms on this host, one more commit, and for the p99 the 2,400th request of a burst at 0.7 µs each.
Without a disk the phases add up to about 15 ms. That run's p99 also had a stall of 130 ms, which the probes did not explain.

| For one request | The least | Measured |
|---|---|---|
| The deciding thread | 0.55 µs: a binary request's 0.4, an index line and a receipt | 2.5 µs: requests 1.35, feedback 0.65, the session stores 0.28. Alone, in large rounds, 1.1 |
| A follower's machine | 0.4 | 2.2 |
| A session's thread | 1 | 6 to 11, when saturated. Reading and checking take 28%, making reports 24%, rendering 16%, the kernel 16%, and SHA-256 6% of it all |
| The funds log | 50 bytes: a binary request, its label and its hash | 155, of which the session's store is 74 |
| The one disk, for all processes | 300 bytes | 1,700 written and 1,100 read |

The disk takes each byte of the funds log three times, three times more as the zeros that are written ahead, and through the archive. Snapshots of the receipts never stop.

## Each change

| Change | What it gained by itself |
|---|---|
| **A leader sizes its rounds by work, and not by bytes** (`MessageCosts`). A FIX request brings twelve times a binary one's bytes, so a round had 27 requests, a batch 40, and every burst counted as a backlog. With it, a store's bytes are copied a block at a time | The end of saturation: 6.9 / 28 ms in one quiet run |
| A pending receipt is found through a small table of recent places. Hashed ids are read and written a word at a time, when the request before had a label | 0.94 of the leader's time, in `time-machines`. Binary requests 0.99 |
| The store leaves out an id that a name gives, spare bytes of lengths, and names that a report implies | The funds log: 171 to 178 bytes a request before, and 155 after. It costs a session two more hashes a report, about 3% |
| **The copies of a busy log take turns at their archive** (`ArchiveTurns`) | The archive wrote 1.6 times the funds log and read 4.2 times it. Now 1.0 and 2.0, or 1.2 and 3.2 on an overloaded host. With the next two, the disk read 239 MB a second and not 341, and the run had 7.8 / 29 ms |
| A gateway routes a named request's results without decoding them (`NamedResult`) | Not timed by itself. That decoding was 45% of its loop |
| A shard reports a tracked order's state without objects | The shards collected 28 times in 12 s, and not 75, for 2 ms each |
| A session spaces its blocks by how long the oldest has waited | Not timed by itself. Eight blocks at 0.2 ms were used up after 1.6 ms, and new orders then stayed in the gateway |
| **Each store frees its trimmed blocks at twice the pace at which it adds others.** Any seal used to free 64, and sessions seal 15,000 times a second, so a trim's 10,000 went within milliseconds. A second trim freed the rest of the first at once | **Not timed.** In the worst tenths of a second, blocks took 45 ms while commits took 8 and no session had stalled. By count a trim is about 8 ms of the deciding thread, and sessions that start together trim together |
| A funds log keeps 16 trimmed segments, and not 4 | Not timed. It spares zeros only once the log is trimmed in bulk, which is after these short runs |
| A session that moves parses its store once, reads four pieces at a time, and the warm-up runs that code | Not timed by itself. A gateway's kill at 30,000 a second for each session had a gap of 279 ms, on a crowded host |

The archive had seemed to be charged five times what it copies. Three members raced to write the same stretch, and each read it back, twice if another had written it. The charge was not seen again beyond those 1.6 times.

A venue of 0.6.0 with FIX traffic was rolled forward, finalized and rolled again, with 17 reconnections and no violation.

## Weighed, and not built

| Option | Why not |
|---|---|
| Store only the order of the shards' entries, and make resends again from their logs | It would halve the log. But if a gateway dies and its client stays away for longer than those logs last, its last unconfirmed reports could not be resent, and the manual says that they are. Someone would have to write them out with no client there, or pin 40 logs for each session |
| A report that refers to its order's earlier record | About 17 bytes more, by count. A resend could no longer read a record by itself |
| Leave the target's name out of a cancel | 13 bytes. Its reject must repeat that name, and after a move the session may no longer have it |
| Receipts on a thread of their own | Handing a receipt over costs what writing it does, and the index must stay with the decision |
| A cancel counts as applied once its shard has answered that far | About 7% of the leader, of which the table of places has taken half, with no change to what is stored |
| FIX threads that do not poll; the serial collector in gateways | One run each, with 13 to 42 s stolen, and no gain: p99s of 65 and, without a disk, 38 ms, against 47 for the same build by default |
| Two FIX threads in a gateway, and not five | They saturated: 248,000 a second, in a disturbed run |

## Wrong guesses

- That the deciding thread was the limit because it was busy. It polls, and its rounds grow with the load, so at half the rate it was still 55% busy.
- That the session's store was most of a FIX request's cost there. It is a ninth.
- That only writes mattered on the disk. Nobody had counted its reads.
- That snapshots were the disk's largest avoidable load. They are 60 MB a second, and the archive was 390.
- That the archive's turns worked. They did on a quiet disk, and failed just when it was slow.
- That `bench`'s senders were late because of their heap. They were on time in a build without that change, once each had a core.

## The slow requests, hop by hop

Commit `907495133` follows one request in 128 through the sender and the gateway, on one clock. These are mean ms in one quiet run of 13 s, before the changes of the next section.

| | The least, for the p99 | Around the median | The p90 | The p99 |
|---|---|---|---|---|
| The sender is late | 0.5 | 0.5 | 2.1 | 12 |
| Until the session has read it | 0.3 | 0.2 | 0.4 | 0.6 |
| It waits for its block to leave | 0.2 | 0.4 | 0.6 | 0.7 |
| Funds decides it, and commits | 2.5 | 3.2 | 7.2 | 9.8 |
| The shard's event comes | 0.3 | 0.7 | 1.8 | 2.7 |
| The report waits for its block to leave | 0.2 | 0.3 | 0.6 | 0.8 |
| Funds commits that | 0.8 | 3.2 | 6.2 | 7.6 |
| It is rendered, and the sender has read it | 0.3 | 0.8 | 2.4 | 6.7 |
| In all | 5 | 9.3 | 21 | 41 |

A sync took 0.58 / 6.1 ms at the p50 / p99, and a commit 1.4 / 13. A round of the deciding thread took 0.18 / 1.2. The five senders used 4.3 cores and waited for 0.5, so not all of them had a core to poll on.
On another host the disk saturated at 680 MB a second: syncs took up to 196 ms, and the p99 was 662.

| MB a second | Before | With the archive's claims (`62e7315bb`) | The least |
|---|---|---|---|
| The funds log, three times, and the zeros ahead of it | 237 | 145, and 94 to 108 | 140 |
| Its archive: written; read | 94; 197 | 48; 45 | 46; 46 |
| Funds' snapshots | 62 | 60 to 64 | 30 |
| The shards' logs, twice | 57 | 56 | 56 |
| Their archive: written; read | 31; 66 | 30; 50 to 54 | 28; 28 |

## The second round of changes

| Change | What it gained by itself |
|---|---|
| **A member claims a stretch before it archives it, and copies it from the log's cache** (`ArchiveTurns`, `CachedEntries`). The others used to wait only while the file grew, so they joined in whenever the first was reading back. The slower the disk, the more often they did | The table above: the disk moves about 540 MB a second, and not 740. The two runs with it had 145 and 110 s stolen, so they show no latency. The claim and the cache were not timed apart |
| **The archiver keeps to small pieces for 8 s at a time, and not 0.5** (`PacedIo`). After that it goes at full speed for a quarter of its time, and not half, so a backlog on slow storage clears more slowly | In slots in which every background thread kept to pieces, a commit took 51 and 52% less, and a result 44 and 42%, in two runs. The change itself has not been timed |
| Memory is warmed ahead of the tables by how fast they grow (`ChunkPool`). It was 30 MB a second at most | Not shown. Funds grows by 19 MB a second on average, and by count by 36 while the receipts' index doubles. A cold huge page takes milliseconds |
| With `--door`, `bench` collects its young generation each second | A small program with the senders' garbage touched 150 MB in 7 s, and not 840. The senders now take 1,000 to 1,800 page faults a second. No gain in latency is shown |

With all but the archiver's pieces (`41707b064`), two runs had 11 and 24 s stolen. Their median, p90 and p99 were about 6.7 / 14 / 30 and 5.7 / 11 / 26 ms, where the run above had 9.3 / 21 / 41 on another host.
In the first the two commits were 23 of the 30 ms, and the sender 1.4. Each run's slowest hundredth came in only seven tenths of a second, of 130.

Changes that were drawn on or off for each 200 ms, as the change in a slot's mean latency. There is one figure for each of three runs, of which the last two were disturbed. The noise is about 15, and a pause moves its work into other slots, which overstates its gain.

| % | Of a commit | Of a result |
|---|---|---|
| The archive pauses, before its claims; after them | -73; -27, -32 | -60; -11, -22 |
| Snapshots pause | +28, -21, -13 | +36, -2, -13 |
| No zeros are written | -16, -36, -6 | +1, -33, -3 |
| FIX threads keep their cores, and do not poll | +30, +3 | +36, +7 |
| The idle follower gathers 512 KiB, and not 64 | 0, +39, +6 | +12, +45, +8 |
| The archive syncs each 16 MiB, and not each one, in those two later runs | +30, +27 | +28, +22 |
| A burst's batch is sealed at a third of the size, in the same two | +2, -2 | +2, -2 |
| A session's blocks are 0.5 ms apart, and not 0.2 | -3, +5, -34 | -9, -5, -24 |

FIX threads with no cores of their own waited 1.6 cores' worth for one, although five were idle. The slowest requests then took 14 ms to be read, and not 1.

A C program synced 28 KiB at a time beside an archive of 46 MB a second, on a busy host. The mean was 303 µs with no archive, 371 with today's, and 341 with one sync a stretch in place of one a MiB.
In the cluster that lost, since those syncs also bound what is dirty while the archiver goes at full speed.

## What stands in the way

1. **Two commits on a disk that everything shares.** They are about four fifths of the median. The three members' logs are 140 MB a second, and 400 more go through the same queue. With members on disks of their own this would not be so, but that was not run.
2. **The cores.** The run wants 24 polling threads on 32 cores, and the rest is too little for two followers' machines, the snapshots and the shards' helpers. In four traces of six some loop got none, and in three of those that seems to have added 5 to 19 ms to the p99.
   In `591adeea2` an idle follower gives its core back on such a host, and a busy loop claims one sooner. It was left out, since one run cannot show what that does to failovers.
3. **The deciding thread in a burst.** A twentieth of the requests come 3,000 in a millisecond, so the p99 is the 2,400th, at 1.5 µs each: 3.6 ms. Its profile is flat. No method has over 4% of it, and neither has any in a session's thread.
4. **800,000 a second** would move over 1.4 GB a second, which is twice what this disk takes. It was not tried.

Snapshots that leave out the receipts' unchanged pages would save about 30 MB a second, and most of the zeros, since the log would be trimmed sooner. They were not built: a snapshot would become several files,
for backups, the standby, repairs and the audit too.
