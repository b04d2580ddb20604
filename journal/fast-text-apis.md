# Fast FIX and WebSocket

The target is a p99 of 10 ms at 300,000 requests a second, through FIX alone and through WebSocket alone. **It is not met.**

## Where the time went

A profile of FIX at 100,000 a second, on a crowded host, gave a session's thread 12 µs a request and the decider 4.6. Both were flat.

| The decider | Share |
|---|---|
| Deciding, on the general path | 42% |
| Feedback | 14% |
| Filing receipts, which had left the cache in the 10 ms that they waited | 12% |
| Storing the sessions' messages | 7% |
| Decoding, which checked each label three times | 6% |

A session's thread spent 29% on reading messages, 24% on making reports, 12% on writing them, and most of the rest in the kernel.
Besides, each session stopped for 2 to 20 ms about once a second, to write its whole table of orders to its store again: 600 KB for 13,000 orders. Those bytes then passed through funds ahead of everyone's orders.

## What changed

1. **Requests marked `once` take the straight path.** A block of fields knows its tags as two bit sets, so asking for an absent field, or whether all are allowed, reads no bytes.
   A cancel's target and an order's mark are fetched ahead with the rest. Receipts are filed each millisecond. `StraightPathTest` holds both paths to the same bytes.
2. **A busy session restates its table a few rows in each block.** The store is trimmed to that point only once a record says that all rows have been written. A session that is short of room still does it at once.
3. **`bench` uses five sending threads** for these APIs at high rates.

The parts of the first were measured only together, by `time-machines` with 200,000 accounts, in turns within one process on a crowded host. It leaves out stored messages.

| Time, as a share of before | Leader, batches of 100; of 1,000 | Follower |
|---|---|---|
| FIX | 0.68; 0.68 | 0.84; 0.86 |
| WebSocket | 0.74; 0.93 | 0.81; 0.85 |

The second was not timed by itself. On a separate 32-core host, offered 300,000 a second, with one run each and no violations:

| | Before, two sending threads | After, five |
|---|---|---|
| FIX | No figure: the run was stopped at 100 s | Not held: 251,000 a second answered |
| WebSocket, p50 / p99 | 3.2 / 58 ms, with a p99 of 53 ms in the sender's own lag | 9.2 / 33 ms, with a lag of 5.5 ms. Other tenants kept the cores waiting, so this says little |

## What stands in the way

A burst is 3,000 requests in a millisecond, and the p99 is about the time to its 2,400th. A FIX request still takes the leader 2.1 µs without its stored messages, so the burst alone takes 5 ms there, on a thread that is two thirds busy.
Receipts are about 45% of that: fetching 17%, filing 13%, and opening, finding and finishing 15%. No single step is over 9%.

I had guessed that the general path was the cost. It was a third. The rest is the receipt that each request leaves, cancels included, which a numbered session of the Java client does without.
The next step is to let funds know a FIX request by its session's number alone, and keep only what `duplicate_id` needs. A smaller one, worth about 5%, is a separate index for the marks of missed orders, which would stay in the cache.

A FIX session also gets a News message for each deposit, so `bench` sends millions of them while it funds its accounts.
