# FIX at the peak

The target is a p99 of 10 ms at 300,000 requests a second through FIX alone, with text `ClOrdID`s. **It is still missed.** After [the flat session](flat-fix-session.md) the venue stood at the edge of
saturation: two quiet runs had a p50 / p99 of 22 / 880 and 12 / 47 ms, and an earlier commit did the same in turn, so nothing had regressed. It no longer saturates. The last quiet run had **7.8 / 29 ms**, at `275b3c5c4`.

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

## What stands in the way

1. **The deciding thread in a burst.** With no disk at all, funds' answer has a p99 of 7.7 ms. A named request is about twice a binary one's instructions, and they are spread thinly: the index 12%, the codecs 14%, tracked orders 5%, receipts' rows 6%.
   A snapshot is always running, which makes each of them dearer.
2. **The disk.** A sync takes 0.58 ms beside all the other writes, and a report waits for two commits, of 1.4 ms each. Zeros and snapshots are half of what is written. Snapshots that leave out the receipts' unchanged pages would end most of both.
3. **800,000 a second** would write 1.3 GB a second, which is twice what this disk takes. It was not tried.
