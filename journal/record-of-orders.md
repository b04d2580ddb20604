# The record of every order

**The problem.** Surveillance could not see an order that never traded, and a client could not list its closed orders. `history` [replayed a shard](one-archiver.md#an-old-orders-events) for each old order,
after reading the whole archived funds log for its requests: 20 TB at the peak rate.

## Replay or keep

Replaying was chosen at first, since it stores nothing. That was a wrong guess about what would be asked next.

| Question | By replay | From archived results |
|---|---|---|
| One order | Up to 1 GiB of funds log to reach it, and then all of its life, which for a resting order is weeks | A look-up in each segment's index |
| A page of the feed, a week back | The state of all 40 shards, in memory somewhere, for each reader | A read at 40 positions |
| An account's last 100 closed orders | Every shard, as far back as it takes | Back through the index |

So the shards' logs are archived, by the same archiver as the funds log. It costs about 35 bytes a request on top of 25. The design that only replays is at `0bfb2438`.
Replay stays for gaps in the record, where only `history` uses it.

A copy that nothing waits for was considered, as for checkpoints. But a shard's log is trimmed after 36 s, so each longer outage of the archive would have left a gap. The log is held instead, as the funds log is.
A twin does count as whole without its archive. Otherwise replacing a machine would wait for 30 days of results.

## The index

The ledger's index has a sorted row for each key, and leads straight to the entry. Orders are twenty times as many as trades, so here a segment has a blocked Bloom filter, which needs no sort,
and a hit costs reading 16 MiB. Files have a fixed size and are not synced, and each block has its own check, so damage never reads as "not here".

## The feed's cursor

One order across all shards would need a merge that waits for the slowest, and throws away most of each read when one pair is hot. The venue promises order only within a pair.
So a cursor is a position in each shard's log, signed as the ledger's is.

A twin that lacks a stretch must not let a cursor pass over it, since the other may have it, or the storage may be unmounted. So it fails the search, unless its check of the archive has found that no copy has more.

## Closed orders

The end of a plain order does not repeat its terms, and adding them would cost every cancel on the order path. But each earlier event gives the price, the total and what has filled. So the search, which runs backwards, goes on to the nearest.

FIX has no request for closed orders, so it has none here.

## Small and large inputs

One run each, on a host with three to four times as much work as cores, so only the ratios count. The large venue had 22.5 million requests on 40 shards: 544 MB of funds log, 608 MB of shards' logs and 27 MB of index.

| | New venue | Large |
|---|---|---|
| `history` of an old order | | 2.9 s |
| `history` of an order that never was | 1.3 s | 4.2 s |
| 100 closed orders over HTTP: of the busiest account, of a rare one, of one with none | | 0.57, 0.55 and 0.50 s |
| A page of the feed, of about 5,700 events | | 42 ms, the median of 150 |
| `backup` into the archive | 2.9 s | 7.0 s, and 45 MB |
| `restore` from the archive | | 11.4 s |

Most of a search is each shard's last segment, which has no index. That is at most 16 MiB a shard at any age, and naming the pair leaves one shard.
One reader of the feed got 120,000 events a second there. That is less than the peak's 700,000 or so, which would take several readers with keys for parts of the accounts.

The test that holds closed orders to a client's reports found one bug: an order that a replace moved into a self-trade was listed with its old terms.
