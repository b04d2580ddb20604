# Speeding up the state machines

## Problem

A burst queues at the funds leader, and the same thread limits the highest rate. All three machines spent over half of their
time waiting for cache misses, one after another, mostly in `RecordTable.find`.

## Method

One thread runs a leader, a follower, 40 shards and settlement in turn, so that they evict each other's caches, on `bench`'s
default traffic: 2 million accounts, four senders, 100,000 open orders. The host was a busy 32-core EPYC virtual machine, on
which the same code took from 351 to 576 ns to decide. So the versions to be compared are loaded into one JVM and take
turns, 10,000 requests at a time, and a figure is the median of 201 turns. Two copies of the same code then differ by about 4%,
and by up to 10% in matching. Compare figures only within a row. A checksum of all answers, shard logs and the ledger was the
same for every version.

## What was kept

- **Buckets with tags.** A bucket names five records with ten bits of each one's hash. A search for a free id reads no
  record, and a record knows its place in the bucket, so removing it needs no search. The index is still 16 bytes a record.
- **Gather, fetch, then work.** Java has no prefetch instruction, and a loop of whole lookups overlaps little, because each one
  branches on what it loads. `Lookahead` loads a group's buckets, and then its records, in loops with no such branch. Every path
  decodes once, into a group of up to 128 steps. Feedback gathers across shards' entries, which are short.
- **Rows that lie within a chunk**, so a record's fields are written after one check for a snapshot.
- **A stack of free slots** instead of a list through the freed records.

They were measured together. Nanoseconds a request, before and after, without huge pages as funds and matching run:

| Batch | Deciding | Feedback | Follower | Matching | Settlement |
|---|---|---|---|---|---|
| 1,000 | 456, 280 | 375, 233 | 703, 362 | 736, 467 | 478, 206 |
| 40 | 448, 289 | 366, 263 | 694, 394 | 761, 668 | 490, 391 |
| 5 | 696, 532 | 509, 450 | 963, 697 | 1,031, 1,020 | 727, 661 |
| 1,000, huge pages | 467, 282 | 429, 261 | 690, 366 | 859, 581 | 439, 208 |
| 40, huge pages | 452, 289 | 367, 276 | 653, 376 | 808, 701 | 422, 346 |
| 1,000, random ids, 200,000 accounts, huge pages | 453, 289 | 389, 250 | 613, 356 | 846, 575 | 330, 195 |
| The same with ids 2^20 apart | 474, 318 | 390, 261 | 630, 391 | 830, 578 | 342, 194 |
| Aim | 200 | 150 | 250 | 200 | 150 |

The aims were missed. The best run of the new code, alone in its JVM and with 3 million more orders resting, gave 214, 196, 278, 342 and
148. Memory is unchanged: 792 MiB for funds, 1,089 MiB with those 3 million orders, and 209 MiB for their shard. So are the log
bytes a request: 6.1 of body, 12.6 of slices and 21.5 of results.

Matching and settlement gather within one entry, and a batch of 40 gives most shards one or two requests, so they gain little there.

## What did not help

| Option | Without, with (batches of 1,000) | |
|---|---|---|
| Reuse the slot that the lookahead found | Feedback 254, 244; settlement 228, 217 | Commit 050ce8a |
| Park empty price levels, to spare the tree | Matching 507, 496; in batches of 40, 764, 833 | The same commit |
| A 64-byte order, with fills and asked terms in a side array | Deciding 307, 306; follower 387, 390 | The same commit |
| Varints without branches, by shifts | Deciding 307, 307; feedback 254, 262 | The same commit |
| The same by `Long.compress` and `expand` | Deciding 272, 266; feedback 232, 226 | Slow where the processor lacks them |
| Buckets and balances aligned to cache lines | Deciding 268, 273; follower 352, 368 | 76 MiB more, and a JVM option |
| Chunks of 4 MiB, for fewer array headers to load | Deciding 268, 266; feedback 233, 226 | An idle shard takes 34 MiB |
| No fetch for a shard's entry of under five requests | Matching, in batches of 40, 823, 897 | |
| Larger inlining limits | No difference beyond the noise | |

Taking the stakes table out altogether, which breaks the barrier, bounds what replacing it could give: deciding 268, 242; feedback
233, 208; follower 352, 300. A count inside the balance would serve only accounts with orders on one shard, and was not built.

Nor was an order slot that travels in the slice and is echoed by the shard. It would add about three bytes to each order in
five logs, and ending an order still has to write its bucket, so it would save a hash but no cache line.

## Wrong guess

The guess was that nearly all of the time was cache misses. With 2,000 accounts and 2,000 open orders, where everything fits the
cache, the old code took 190, 118, 173, 225 and 113 ns, and the new 161, 130, 188, 251 and 104. That work is spread thinly: decoding
and encoding take a fifth to a third, and nothing else a fifth. The leader's 290 ns there would just allow 3.5 million requests a
second with no miss and no frame. On this host that rate needs a second partition, or decoding on another thread.

## Weaknesses closed on the way

- **Chosen collisions.** The hash was fixed and could be inverted, so a client could put all its ids or prices in one chain. Funds
  now salts its tables from the hashes of the venue's first keys, and each shard gets the salt with its first pair. Slots do not
  depend on the salt. The hash is fast, not cryptographic.
- **Limits beyond the heap.** The old ones allowed 26 GB in a heap of 16 GiB, and fills opened balances with no limit. Accounts now
  have their own limit, each order is budgeted for the balance that it may open, and the limits shrink to fit a smaller heap.
  Filled until it refused, a leader with 20 GiB held 21 million accounts with five assets and 32 million orders in 12,813 MiB.
  With 3 GiB it held 3.3 million accounts and 5 million orders.
- **Evicting others' sessions.** The key that holds the most now pays. Making any key above an equal share pay was rejected:
  among many small keys a market maker is always above that share, and would lose sessions to a flooder.
