# The funds machine

Figures come from a single-threaded harness that runs a leader, a follower, 40 shards and settlement in turn, and times
each apart: 2 million accounts with five assets, 100,000 or more open orders, 46% new, 46% cancel, 8% replace, 5 trades in
100 requests, and ten accounts sending 80%. The host was a busy 32-core EPYC virtual machine with one shared 32 MiB L3 cache.

## Logging feedback

The plan was to net feedback per batch. Naming orders by slot made that unnecessary: the body takes 6.7 bytes a request in
batches of 1,000, feedback and ledger included. Two things keep it small.

- An order that ends usually releases what its terms need, so the amount is logged only when it differs.
- A `resting` event is not logged. Each order holds a ticket, its place among the requests sent to its shard, and it rests
  once the shard has answered that many.

## The barrier

The same two counts, sent and answered, replace "the stamp of the last slice sent to the shard" as the shortcut for one
partition. They are known before the seal, so a read with nothing in flight needs no second batch, and they survive a failover.

A per-account mask of shards would be cheaper than a count for each account and shard, but it cannot be cleared while the
account has any order, so a dead shard would block market makers that have left it. A replace that holds a lock counts too:
otherwise "cancel, late replace, spend" is rejected while the replace's lock is on its way back.

Letting other accounts overtake every waiting request breaks a rule: a session that is never short of funds is matched in the
order sent, yet a market buy without `max_spend` and a reused id also wait. Those two hold their whole session.

## Speed

Cache misses in hash lookups take most of the time. Looking keys up in groups of 64 before the real work lets misses overlap.

| Nanoseconds | One at a time | Looked up first |
|---|---|---|
| Deciding a request | 355 to 454 | 301 to 313 |
| A deposit that opens a balance, on the leader | 798 | 615 |
| Feedback for a request | 226 to 322 | 249 to 275 |
| A follower, for a request and its feedback | 376 to 508 | 395 to 429 |

The last two must decode their input twice and gained nothing measurable, so only the first two keep it. Without transparent
huge pages a deposit took 1,040 ns. The leader reaches about 1.7 million requests a second, short of the 4 million aimed at.
[state-machine-speed.md](state-machine-speed.md) has what came next.
