# Orders traded after their expiry time

**Found by** a model tester, on real processes, and by one of 400 fresh seeds of the simulator.

**How it showed.** With no fault:

| Taker | It took | Late by |
|---|---|---|
| A buy by amount | Over 1,024 orders that expire together | 123 ms |
| An `oco`, replaced across the book with `stop_price` | The same | 228 ms |
| A `fok` stop with an expiry time of its own | A sweep of over 4,096 trades | 540 ms |

In seed 188646752001 of `--everything`, a trailing stop was triggered after its expiry time, and then ended as expired.

**Cause.** The sweep trusted that expired orders had been cleared out of its way. The clearing counted a request's `quantity`, which a buy by amount lacks, and took any replace with a stop price for one of a waiting stop.
A `fok` looked only at its makers' times, since none had a time of its own before stops. A cascade ended only the orders in a stop's way, and not the stop.
Reading found a fifth: the clearing counted lots that a maker near the limit of its total value cannot trade.

Funds' pacing of sweeps had the same test for a stop. It charged nothing for such an `oco`'s replace, and a whole sweep for a waiting stop's replace that had no stop price.

**A wrong guess.** The seed looked like a mistake of the checker, since the stop never traded. But its owner was told `triggered` of an order that had expired, so the shard was changed, and not the checker.

**Fix.** See [the design](../expiry-at-the-fill.md). It is a new rule, so it waits for `upgrade finalize`. The pacing does not.

**Cost.** A `fok` stop that has an expiry time, and would meet over 4,096 orders, ends as `work_limit`, however far off that time is. Nobody knows when a later piece will run, and a `fok` cannot stop halfway.

**Test.** `BoundedWorkTest`, which also holds the old rules to their old trades, `SweepsTest` and `ExpirySeedsTest`. Four planted bugs put the four cases back.
