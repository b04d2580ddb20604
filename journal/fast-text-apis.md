# Fast FIX and WebSocket

The target is a p99 of 10 ms at 300,000 requests a second, through FIX alone and through WebSocket alone. **FIX misses it.**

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
   A cancel's target and an order's mark are fetched ahead with the rest. Receipts are filed each millisecond. `FastPathTest` holds both paths to the same bytes.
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

## What then stood in the way

A burst is 3,000 requests in a millisecond, and the p99 is about the time to its 2,400th. A FIX request still takes the leader 2.1 µs without its stored messages, so the burst alone takes 5 ms there, on a thread that is two thirds busy.
Receipts are about 45% of that: fetching 17%, filing 13%, and opening, finding and finishing 15%. No single step is over 9%.

I had guessed that the general path was the cost. It was a third. The rest is the receipt that each request leaves, cancels included, which a numbered session of the Java client does without.

## Second attempt

The runs from here on are of commit `6e830f02`. Its receipts and `Baseline` [were left out of the product](unreleased-work.md).

Single runs on an idle 32-core host showed that the disk is not what limits FIX. With the cluster's files in memory it still answered only 268,000 a second, and a follower's machine was 76% busy, against 48% for WebSocket.
I had blamed the disk, which took 440 MB a second.

| Change | What it gained |
|---|---|
| [A receipt is written once](receipts.md#written-once) | 0.81 to 0.87 of the leader's time. The runs above already had it |
| A session stores its records as differences from recent values (`Baseline`) | 0.66 of the funds log's bytes, with one session at 30,000 a second |
| A session's appends no longer end the leader's group of requests, and neither they nor new labels end a follower's | Not timed by itself. By reading, they cut a group after every few requests, so its cache misses could not overlap |
| A note's label lies apart from the rest, and is not cleared | 0.96 to 0.98, which is within the noise |
| A WebSocket's text is checked by the JDK's decoder | Netty's check was 9% of the thread in a profile. Not timed |
| `bench` funds its accounts before its FIX sessions log on | No News messages before the traffic |

With these, and funds' tables outside the heap, FIX held 300,000 a second in three runs of three, of 10 s with 200,000 accounts. Its p50 was 11 to 29 ms and its p99 148 to 270 ms. WebSocket had 1.4 / 6.4 ms in one run.

A baseline of zeros and an empty name gives exactly the bytes of 0.5.0, so one reader serves both formats. General compression was not built. It would need a context for each of 1,024 sessions, and two sets of positions.

## What did not help

Each by `time-machines` on a crowded host, where equal builds differ by about 4%. The figure is the leader's time.

| Tried | Share of before |
|---|---|
| Receipts as whole words in place of varints (commit `8b02d934`) | 1.00 |
| The index's lengths kept apart, and a second cache line fetched | 1.02 |
| The same, with a stack of free notes in place of a list, run in both orders | 1.02; 1.02 |
| As a bound: receipts dropped after 20 ms, so that file and index fit the cache. That adds the work of dropping | 0.93 |

So my guess that cache misses were the cost was wrong.

## What stands in the way

In the same rig a plain request takes the leader 0.4 µs, one over WebSocket 1.3, and one over FIX about a fifth more than that, before its stored messages. In a running cluster the leader's time for FIX divides so:

| | Share |
|---|---|
| Looking the id up, with its fetching | 10% |
| Opening a receipt or a note | 12% |
| Finding and finishing a cancel's or replace's receipt | 10% |
| Writing an ended order's receipt | 5% |
| Storing the sessions' messages | 5% |
| Decoding options | 3% |

The first cannot go while `duplicate_id` is promised. Two steps are untried. A cancel's receipt could count as applied once its shard has answered that far, which would save the third row, but must stay true through a restore.
And a `ClOrdID` that is a number could travel without its label, which helps only firms that use numbers.

A session's thread took 7 to 9 µs for a FIX request, and 4 for one over WebSocket. Both profiles are flat, and neither thread was rebuilt, since ten of them share what one leader does alone.

## Third look

Nothing was changed, and both steps above are still untried. In the idle host's runs at 300,000 a second the leader's machine was never idle, though it may have been polling, and a follower's was two thirds busy. So the leader remains the first suspect.

A second is the gateway's collector. Two runs on a host at three to eight times its cores were overloaded, so their latencies say nothing. But with 100,000 to 600,000 requests waiting, a gateway's heap grew by about 25 MB
with each young collection, and each stopped all its sessions for 90 to 630 ms. A waiting order is several objects (`Ticket`, `SentOrders.Sent`, their strings), so a backlog lengthens the pause that lengthens the backlog.
In the first run sessions then logged on again, and loading their stores took 41% of their threads' time.

| A follower's machine in that run, 611 samples | Share |
|---|---|
| Writing receipts, with their index | 17% |
| Fetching ahead | 12% |
| Decoding requests | 11% |
| Finishing receipts | 9% |
| Storing the sessions' messages | 7% |
| Notes | 5% |

An idle 32-core host then ran `a5fc1bd6` at 300,000 a second, once each for 12 s, with no refusal and no violation.

| | p50 / p99 | A gateway's young pauses |
|---|---|---|
| WebSocket, 2 million accounts | 1.9 / 8.9 ms | 1 to 3 ms |
| FIX, 200,000 accounts, `--check-later` | 31 / 249 ms | 6 to 36 ms |
| FIX, 200,000 accounts, two partitions | 76 / 1,113 ms | 8 to 50 ms |

So the checker does not make FIX's tail, and nor does the sender, whose lag had a p99 of 4.7 ms. The pauses are too short to be all of it, but are by themselves over the target.
A second partition on the same host was worse. It adds processes, the order log's commit, and a third commit for half of the orders, so it does not clear the leader.
What survives a gateway's collections was not measured.
