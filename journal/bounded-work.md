# Bounded work

## The problem

One client could make an entry, a frame, a turn or a queue as large as it liked. One `ioc` against 3 million one-lot bids was one
entry, which the leader took in one call: 16 elections in 35 s, and more after a restart. 3 million expiries gave 5 elections.
3,000 failing `fok` orders held two processes for 43 s, and 3,000 abandoned `openOrders` calls held all reads for 127 s.

## Where to cut

| Option | Why not, or why |
|---|---|
| Only cap a request at 100,000 trades | Thirty such requests fit in one slice, and so in one entry. One labelled entry would still be about 20 MB |
| Several entries with one stamp | Cursors, gaps, settlement's merge, the audit and recovery all take a stamp for one entry of a shard |
| The leader takes one entry in pieces | Helps only the leader, and funds' state would lie inside an entry, where neither the audit nor a cursor can name it |
| **The shard stops at a budget, and goes on at a later stamp** | Chosen. Every consumer gets small entries without knowing why, as with a shard that was set aside |

Only the last was built. The shard ends such an entry with one byte. Funds logs a `RESUME` slice in the batch that logs the entry
as taken, so it needs no state and no failover can lose it. A request counts as answered with its last piece, so the barrier
needed no change. The cap stays too, since nothing else on the shard moves during a sweep.

At first any request could be cut once its entry was full. Then a small order in a crash could trade, in its second piece, with an
order that had just expired. Now only a request that has itself met 4,096 orders in one entry is cut.

A later piece reaches clients as `Accepted` again, with the number -1. A new kind of record would have sent 0.2.0's library into a
loop of reconnects.

## What the simulator found

Half of its runs allow an entry only one or four trades, so that ordinary traffic is cut short under every fault.

- A balance read showed half of a sweep. No promise forbids it, but the checker, like any client's books, takes a request as one
  step. A wait for an account now also waits out that account's unfinished request.
- `openOrders` gave a cursor among the fills of an order that was in no list. It is now refused until the request ends.

## Expiries

Ending all due orders before the next request would hold the shard for seconds. So an entry ends 1,024 unasked, and a request ends
those in its way. Funds' timer sends the rest, 8,192 at a time for each shard.

## Failing `fok` orders

A failing one leaves the book as it was, so no cap near 100,000 bounds their sum. Sums in the price tree would cost every order, and a
remembered result is spoiled by any order in between. Instead funds lets a key have only 300,000 possible visits on their way to a shard.
With that alone, 3,000 of them kept the shard busy for over 30 s, and every replay of them as long. That run also had four elections, on
a host at twice its cores; their cause was not recorded. The shard now logs the visits, and funds charges them to the key's rate.
The same seed then took under 5 s, with no election.

The same window paces large `ioc` orders in a deep venue. For thirty sweeps at once, another key's wait on that shard fell from 4.6 s to 0.9 s.

## Shares

An owner for every order would cost every request a write. So the first half of a table is not counted, and beyond it an order is
charged in the log. A count in the leader alone would have given a key a new share at each failover. A key may hold a multiple of what
is still free, which needs no list of keys and always leaves some room.

## A market buy without `max_spend`

It held its whole session, to keep a file's order. Now only a session that asks for that is held. Through `send --connections 8`, at
100,000 requests a second on one pair, with one in 17 such a buy, on a host at twice its cores, result p50 in ms:

| | With `max_spend` | Without |
|---|---|---|
| 0.2.0 | 95, 53 | 8,413 |
| Now, once warm | 10, 7 | 9 |

## Figures

Longest waits of another key, in ms, with 10,000 other requests a second. The host was at up to three times its cores, so they are upper
bounds: gaps of 100 ms and more came even while the key was only resting its orders.

| `chaos` | Elections | Same shard | Other shard | Read |
|---|---|---|---|---|
| `giant-sweep` | 0 | 925 | 103 | 129 |
| `mass-expiry` | 0 | 117 | 112 | 111 |
| `vain-foks` | 0 | 510 | 169 | 156 |
| `abandoned-reads` | 0 | 394 | 147 | 146 |
| `labelled-flood` | 0 | 43 | 46 | 47 |
| `largest-calls` | 0 | 688 | 262 | 261 |

## Pieces are not enough

On 0.3.0 `giant-sweep` and `largest-calls` failed at full size. A trace of the leader showed why. A sweep ran as fast as funds could take its results, and
each round held up to 192 KiB of those against 32 KiB of requests. A listing part of 4,096 rows did the same. So requests queued until they were [refused](overload.md).

- **A rest.** A key has 100,000 possible trades on their way at most, and then waits as long as they took. A fixed rate would be wrong for some hardware.
- **What counts.** The quantity alone would slow every maker whose lots are small, and charging afterwards lets thirty sweeps through in one message. Books in funds would cost every order.
  A sample of 1,024 open orders costs none, and also covers crossing `gtc` orders, replaces and many small takers.
- **Listings** copy an order only when it changes, and yield to queued requests. The index by account is a linked list, which never rehashes.
- **A deep book's far levels** follow the depth as updates, read from the live book, so old subscribers need no change.

### Requests against feedback

| Bytes of requests : of feedback | Found |
|---|---|
| 1 : 6 (0.3.0) | The failures above. In `crash`, cancels' p99 was 70 ms |
| 1 : 1 until feedback is 300 ms old (`b9d1f42f`) | Under a flood feedback stayed 300 ms behind, and balance reads with it |
| 1 : 2 (`05bb5508`) | Cures the sweep. In `crash` the cancels' p99 was still 57 ms, of which `--stages` put 50 in the leader's queue. A byte of small trades over 2 million accounts probably costs far more than a byte of requests |
| 2 : 1 while the queue is short and feedback under 200 ms old, else 1 : 2 | Kept. **Not timed on an idle host** |

### Figures

One run each on an idle 32-core EPYC, at 1 : 2, with 300,000 other requests a second. None had a refusal, an election or a violation. Longest waits, in ms:

| `chaos` | Other shard | Same shard | Read |
|---|---|---|---|
| `giant-sweep --seed 501679506` | 23 | 101 | 20 |
| `largest-calls --seed 521367699` | 147 | 484 | 107 |
| `fan-out --accounts 200000` | 1,521 | 635 | 178 |

With `--link-mbit 1000`, the limits of 4 GiB machines and 200,000 accounts, the eight other scenarios of one key also had none. That host was at 1.3 to 4 times its cores, and
the waits on another shard, 118 to 1,712 ms, say little.

Through `send --connections 8`, the ordinary day from the first request had p50 / p99 1.3 / 6.7 ms, of which up to 1.3 was the sender's lag. During sweeps, with reports, its loop took 157 ns an event,
or 270 for makers outside the file, and its four writers 460 ns together. So it should take 6.4 or 3.7 million events a second. The highest rate seen was 3.9 million, over 20 ms.

## Still unbounded, or large

- A mass cancel of 131,072 orders is one batch of 2.3 MB, and holds the leader for 20 to 70 ms. Pieces would need replicated state, and a count of removals that can fall.
- Connections that catch up share a gateway's few feeds and its time, with no share for each key.
- Entries that 0.2.0 logged replay whole.
