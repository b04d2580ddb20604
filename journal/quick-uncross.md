# A quicker uncross

**The problem.** An uncross of a million orders took over five seconds, and its shard's other pairs waited for all of it. The target is 1.5 s.

**A wrong guess.** Each piece needs a batch of its own, and there were 3,500 of them. But with pieces four times as large, and no other change, an idle 32-core machine still took 5.6 s.

**The cause.** A profile of the shard alone put three quarters of its time in `OwnOrders`, the heaps that keep each account's crossed orders sorted during an auction.
Every filled order was the best of its heap, and taking it off cost a cache miss at each level. Nothing reads the heaps once the uncross has begun.

**The change.** The uncross abandons its pair's heaps by writing one number for each side: the last arrival that they hold. An abandoned order leaves without touching any other, and the next auction takes it in afresh.
Emptying the heaps outright would have visited every order that does not trade. Logs of 0.6.0 replay under the old rule.

| A million orders, the shard alone in one process, on a crowded host | Processor time | Pieces |
|---|---|---|
| Before | 3,499 ms | 3,543 |
| After | 792 ms | 909 |

**Not measured.** Other shards' requests wait behind each piece in funds, so larger pieces may lengthen that wait, which already missed its 30 ms.
`bench --workload auction --breaker --seconds 20 --check-later` gives it.
## The whole venue, and its floor

On a quiet 32-core machine, one uncross took 1.65 s. The shard was busy for 1.10 s of it, a gateway for 0.78, the thread that decides in funds for 0.73 and the client for 0.71.
These overlap, so the floor is the busiest of them. **Half a second needs every one of the four to be quicker,** and not only matching.

| Where the time went | Change |
|---|---|
| The shard waited for one cache miss after another, since each order names the next | `UpcomingOrders` walks up to 32 levels' queues side by side, and then fetches 64 orders just before their turn. Sweeps use it too |
| Each trade was encoded twice | Settlement's copy is made from the bytes of the first |
| Each of some 900 pieces waited up to 2 ms for its next batch, which was sealed as if nobody wanted it | A batch that lets a shard go on is sealed like one that a client waits for |

| A million orders, the shard alone, on a crowded host | Processor time, ms |
|---|---|
| Before | 950 to 1,000 |
| With the fetching that sweeps had: not kept. It fetched the ends of queues whose turn was far off | 830 |
| As it is, writing the same bytes | 520 |

With all three, in one run on the quiet machine, the client had read the last report after **1.05 s**. The shard was busy for 0.90 s, and no other request waited more than 1.25 s.
Both runs had probes and 200,000 accounts, and the changes were not timed apart there. So the goal of 1.5 s is met, by one run.

A sweep's trade costs what it did, 320 to 370 ns. The probes are in branch `measure/hard-cases`.
