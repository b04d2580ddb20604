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

**Not measured.** The whole venue on an idle machine, so the target is not shown to be met. Other shards' requests wait behind each piece in funds, so larger pieces may lengthen that wait, which already missed its 30 ms.
`bench --workload auction --breaker --seconds 20 --check-later` gives both.
