# What a request costs the funds machine

## Problem

Once the machine had a thread of its own, that thread limited the rate: 1.1 million requests a second, against a goal of 3
million. A request took it 330 ns to decide, 245 for feedback and 18 for the ledger, and took a follower 410. The aim was half.

## Method

Eight million requests of `bench`'s traffic, on 2 million accounts, were recorded with their results and ledger entries. Several
builds, loaded into one JVM with the production options, then replay that to a leader and a follower in batches of 1,000. They take
turns every 20,000 requests, and a figure is the median of 120 to 200 ratios of thread CPU time. Checksums of the answers and of both
copies' balances were the same for every build, and so were the log's bytes until the ledger was netted.

The host was crowded, with a load of 50 to 180 on 32 cores, so the same code took from 390 to 670 ns to decide. Only ratios count,
they are good to about 4%, and they give cache misses more weight than an idle host would. Nothing here was timed on a cluster.

The processor's counters were not available, so instructions were counted by stepping the thread. A follower took about 2,300 for a request
before the tables were changed, and deciding still takes 2,700. Production turns the compiler's traps off. Every null check is then a
branch, and each read of a table took some 28 instructions that were not shared with the next read of the same record.

## What was kept

Time as a share of the first build's, which already had the two small changes marked "kept" further down. Each row includes those above it. The last comes from a separate run, multiplied in.

| `default` | Deciding | Feedback | Ledger | Leader | Follower |
|---|---|---|---|---|---|
| Feedback decoded on the member's thread, and postings netted | 0.99 | 0.74 | 0.64 | 0.87 | 0.99 |
| Records and buckets read on one path | 0.91 | 0.69 | 0.58 | 0.81 | 0.90 |
| A balance or lane resolved once for each change | 0.90 | 0.62 | 0.63 | 0.77 | 0.87 |
| One search for an order that a trade fills and ends | 0.90 | 0.62 | 0.64 | 0.77 | 0.89 |

| `heavy-trading` | Deciding | Feedback | Ledger | Leader | Follower |
|---|---|---|---|---|---|
| Feedback decoded on the member's thread, and postings netted | 1.02 | 0.90 | 0.75 | 0.92 | 1.02 |
| Records and buckets read on one path | 0.91 | 0.80 | 0.66 | 0.81 | 0.87 |
| A balance or lane resolved once for each change | 0.94 | 0.70 | 0.64 | 0.79 | 0.84 |
| One search for an order that a trade fills and ends | 0.94 | 0.57 | 0.67 | 0.74 | 0.77 |

The last build was also set against the one from before all of this:

| | Deciding | Feedback | Ledger | Leader | Follower |
|---|---|---|---|---|---|
| `default` at 300,000 a second | 0.89 | 0.62 | 0.63 | 0.77 | 0.84 |
| `default` at 1,500,000, with five times the open orders | 0.92 | 0.63 | 0.67 | 0.80 | 0.88 |
| `heavy-trading` | 0.91 | 0.58 | 0.63 | 0.71 | 0.75 |

The aim was missed: the leader's thread saves 20 to 29%. The first row moves work and saves none. The member's thread takes on 13% of
what the leader spent before, so the sum of both threads falls by only about a tenth.

Netting shortens the body of the funds log from 33.0 to 28.7 bytes a request under heavy trading, and from 6.2 to 5.8 by default. That is
less than expected, since ten makers on 400 pairs seldom meet the same balance twice in one batch.

## What did not help

| Option | Leader, follower | |
|---|---|---|
| Going back to before commit 08f18e5, which resolved a bucket once | 0.97, 0.96 | It had gained nothing. Buckets have since been rewritten |
| A table of the chunks that can be written at once, and a lock computed without a branch | 1.00, 1.01 | Kept: a chunk that a snapshot has swept is then written at full speed, which was not timed |
| Encoding a request after one check for room | 0.99, 0.97 | Kept |
| Varints by `Long.compress` and `expand` | The same as without | |
| A cache of 4,096 slots in each table, filled by the lookahead, so that a busy key needs no bucket | 1.03 to 1.07, 1.01 to 1.06 | The ledger gained 10 to 20%. Every cold key pays for it |
| Chunks of 8 MiB | 0.99, 0.95 | Too large for an idle shard |
| Groups of 48 steps in place of 128 | 1.02, 1.06 | |
| No lookahead at all | 1.39, 1.50 | |
| No stakes table | 0.86, 0.85 | Only a bound: the barrier needs exact stakes, and snapshots hold them |

## Account groups

Commit 57e3a69 gives each group of accounts its own tables and thread, behind one thread that routes requests. The figures are those of the slowest
group in each batch, as a share of the single thread after the third row above. They leave out waking the threads and waiting for them.

| | Leader, `default` | Follower | Leader, `heavy-trading` | Follower | All of the leader's groups together |
|---|---|---|---|---|---|
| Two groups | 0.75 | 0.54 | 0.70 | 0.55 | 1.3 to 1.4 |
| Four groups | 0.51 | 0.30 | 0.48 | 0.30 | 1.5 to 1.6 |

Routing takes another thread 0.17 by default. Each group's batches are smaller, so its costs for each run and each shard's entry weigh more, and
ten makers do not divide evenly.

That prototype kept no arrival order across groups, and gave each group its own copy of the sessions, throttles and shard tickets. It promised twice the rate.

### In a running cluster

Commit `ba39f670` has groups that keep those rules. The deciding thread checks what needs no account, four threads check and change their accounts, and the deciding thread then logs and
answers in arrival order. Feedback and a follower's replay are divided in the same way. Its shards wrote the same bytes as with one thread. By the wall clock, in batches of 500 on a lightly loaded Zen 5:

| Share of one thread's time | Deciding | Feedback | Leader | Follower |
|---|---|---|---|---|
| `default`, threads that poll | 0.90 | 0.78 | 0.86 | 1.22 |
| `default`, threads that sleep after 0.3 ms | 1.02 | 0.90 | 0.99 | 1.16 |
| `heavy-trading`, threads that poll | 0.79 | 0.65 | 0.71 | 0.99 |

On an idle 32-core Zen 3, against its parent commit. Single runs of 10 s, stopped before the closing checks:

| | One thread | Groups |
|---|---|---|
| 300,000 a second: p50 / p99, ms; cores | 1.02 / 2.81; 8.9 | 0.98 / 2.94; 13.9 |
| `heavy-trading`, offered 750,000: answered; cores | 511,000; 11.2 | 626,000; 21.3 |
| `steady`, offered 1,400,000: answered; cores | 416,000; 8.4 | 1,015,000; 18.7 |

The last row compares nothing: that commit's queue for overload collapsed, and one thread had answered 1.06 to 1.3 million before it. So groups bought a fifth more trades for
twice the processor time, and nothing at the usual load. They were not kept.

**Wrong guess:** that the first prototype's halving would survive. Sessions, codecs and tickets are a third of the work, and stay on one thread. Each request then crosses to another core and
back, which on these hosts probably costs as much as the cache misses that it spreads. More partitions divide all of the work, and [can now be added without a stop](live-split.md).

## Stakes in the balance

The stakes table cost a retail order a bucket, an insert and a removal. The balance that an order locks has 32 bits to spare, and most balances back orders on one shard at a time. So a
balance now counts those itself, and only the others go to the table. Counts stay exact. Ratios by the same method, on a crowded Zen 5:

| | Deciding | Feedback | Leader | Follower |
|---|---|---|---|---|
| No stakes at all, as a bound | 0.87 | 0.83 | 0.86 | 0.82 |
| In the balance (kept) | 0.96 | 0.88 | 0.93 | 0.89 |
| The same on `listing` | 0.90 | 0.90 | 0.90 | 0.88 |
| Neighbouring ids in neighbouring buckets | 0.98 | 0.99 | 0.99 | 1.02 |

A mask of shards in place of the count was not built. It could never clear a busy maker's bits, so a dead shard that the maker had left would hold up its reads.

With 1,000 accounts and a few hundred orders the leader still took 400 ns of its 600, in a flat profile. So a third of the cost is memory. The compiler's traps were worth 8%,
and `-XX:-OmitStackTraceInFastThrow` or deeper inlining nothing.

## Wrong guesses

- That the busy keys' lookups were the cost. They hit the cache, and sparing them saved as many instructions as it added.
- That the compiler would share the work of several reads of one record. It does so only if the read has no second path that joins the first again.

## What limits it now

Of the 2,700 instructions in deciding, decoding the request and encoding it for its shard take a quarter, and the lookahead a sixth. The checks
take a fifth, and the rest changes the tables. Either end of the codec could move to the member's thread, each for about 6% of the leader.
