# Auctions

## Problem

A model tester, acting as a market maker, set a new listing's first price with a one-cent offer. The collar then shut out every fair bid.
The rules for an auction were given. What had to be decided was how a shard, which turns one request into its events, does a step of a million trades that no request asks for.

## Who decides the phase

| Option | Why not |
|---|---|
| Funds alone, by a state in the venue that a trip changes too | Only the shard sees a trip, and orders must be collected from the very next one. Each version of the venue is also logged whole and sent to every client: 400 pairs that trip in a crash would make 800 versions at the worst moment |
| The shard alone, acting on a pair's new terms and on any stamp | With one partition, a read of balances waits only until the shard has answered every request that was sent. An uncross that answers none could be told to a client and missing from its next read |
| **The shard decides, but only ahead of a request or a prompt** | Chosen. A prompt is counted as a request of account 0, so barriers, splits and reads needed no change |

Funds keeps the phases that the shards report, and prompts whenever one differs from where `Phase.next` says that it belongs. Both use that one function.
So there is no timer to hand over: a new leader looks at the same table, and a second prompt does nothing.

A prompt at every change of state would have been shorter. But halting a pair whose shard is down would then leave a request unanswered, and fail reads that work today.
For a like reason a halt outside an auction takes no `pair_seq`: it would change the numbers that orders get on a pair that uses none of this.

The cost of the choice is that a pause is not in `/v1/listing`. Tools ask the shards, and clients get a notice.

## The self-trade rule while orders are collected

An order must meet any of its account's that it would cross, however deep. The book has no index by account.

| Option | Cost |
|---|---|
| Walk the crossed orders for each that joins | Quadratic: half a million for each of the last of a million |
| Index every order by account, always | A cache miss for every order of continuous trading |
| Index the whole book when an auction begins | A trip on a book of a million orders stalls the shard in the middle of a crash, and the index must be taken down again |
| **Index only what the other side has reached** | Chosen. Each order at most once, in pieces. It stays indexed until it leaves the book, so nothing is taken down |

The same index gives the maker. Orders store no time, and a queue orders only its own price. But of two orders that cross, the earlier was indexed before the later could join, so a counter
at indexing is enough. Each account's orders are a leftist heap, since a pairing heap's first removal after a million inserts takes a million steps.

An indexed order takes 32 bytes more, and each account and side 56. Funds' limit on a shard's orders does not count these. It counts 72 for a price level of the order's own, which few have.

## Pieces

The expiries, the search for the price, the indexing and the trades all stop when an entry is full. The search pairs levels off from both ends, and then needs only the two levels behind the last
that traded. The tied ticks are always neighbours, so the rule's last tie, "then the lower", can never arise. A test holds this to trying every tick, on 20,000 small books.

Two things were new. An entry can now be full without an event, and must still ask for the next stamp. And an order can be cut short before its first event.
Clients and FIX take a request's first event as its acknowledgement, so such a request is left out of the log until it has one.

A trade of an uncross is one record that holds both orders, and readers get it as an ordinary trade. Settlement did not change at all.
Its time travels with it, since later pieces have later stamps. A reversal keeps both: ordered by the trade's time, it could have been told before its fill.

## Figures

A million orders of 1,000 accounts on 100,000 prices made 749,343 trades. Meanwhile `send` put 2,000 orders a second on the other of two shards, in the same two processes.
The host had a load of 30 to 50 on 32 cores, and each row is one run, so only the trend counts.

| Trades in a piece | The uncross took | The other shard's results: p99, worst | Usual worst of each 250 ms |
|---|---|---|---|
| No uncross | | | 2 to 10 ms |
| 4,096 | 5.7 s | 45, 95 ms | 35 ms |
| 1,024 | 6.5 s | 15.5, 34 ms | 13 ms |
| **256** | 8.7 s | 7.3, 23 ms | 7 ms |

The first guess was that a sweep's 4,096 would do. But each piece waits for the last to pass through funds, so its size is what others wait for, and for seconds on end.
The worst moment is the first piece. Without the warm-up it was 58 ms with pieces of 1,024, and the warm-up holds no auction.

The 23 ms did not hold at full size. Beside the default traffic, other shards waited up to 62 to 123 ms in [three runs](judging-auctions.md#in-bench), against a target of 30.

Three million plain requests gave the same bytes before and after. Their time, 236 to 289 ns each against 249 to 309 before, differed by less than the host's noise.

## Why an order expired

The outcome stays `expired`, which programs compare, and a `detail` says `band`, `budget` or `deadline`. It is written only for those, so an `ioc` has the same bytes as before.
In FIX it is in `EncodedText`, because firms compare `Text`, and a stock engine rejects a tag of the venue's own.

## The simulator

`sim --auctions` is apart from the plain seeds, so that those keep the stories in which they found bugs.
