# Judging auctions and the breaker

**The problem.** The checker re-runs each pair's requests on its own book, from what clients send and hear. An uncross is no client's request,
and the breaker depends on the venue's time, which the checker had never used. So it sat out of `sim --auctions`, and those runs were held only
against the ledger, which a wrong price passes.

A model that had not built the auctions wrote the rules from the specification and a list of the records. It read the matcher afterwards, to
explain the first failures, and took from it only when each piece's time is read.

## What was chosen

- **A change of phase runs like a request**, at its `pair_seq`. Every client hears it, and the copies must be equal.
- **The price** comes from one pass over every price at which supply or demand changes. The matcher walks inwards from the best prices.
- **The window** is a sorted map from price to the time of its last trade. The matcher keeps two queues.
- **Money.** A balance read can show an uncross before any client has heard of it. So while a pair collects, the sweep of the accounts waits at the
  sending of the pair's last request. Waiting from the operator's command instead would miss a pause, which ends by itself.
- **The operator's commands are counted**, and compared with the steps at the end. Comparing them as they come would need an order between two
  threads' records, which equal ticks do not give. The cost: a command that changed nothing can excuse one wrong step later.

## Wrong guesses

The first version failed 9 of 40 seeds. None was a fault of the venue.

| Guess | What is so | Now |
|---|---|---|
| A trip has the time of its order's first event | The order can stop in one entry, and finish joining the auction in a later one, 20 ms later in one seed | The trip's time is the pause's end less its length. It must lie between the pair's last event and the notice, and the window is judged at that time |
| Some client hears every step | An auction can begin before the first trader has connected | The simulator takes those steps from the shard's log |

Reading the matcher showed two more: each piece of a sweep asks the breaker at its own time, and an uncross's trades can bear an earlier time than its notice.
The checker takes both times from the fills. With that, seeds 1 to 100 passed.

Then 8 of 400 fresh seeds failed on one more guess: that an order whose only event is `expired` did nothing. It can trip the breaker, and expire while it waits
to join. The checker now allows a trip after such an ending, and still judges its price and time. Two seeds then showed that it let a `fok` meet the work limit at an order
beyond the breaker. A `fok` counts only what lies inside, so the venue's `not_fillable` was right.

## What it does not judge

- The indicative price in market data, and whether an operator's command took effect at all.
- The first order after a pause's end, which may have begun before it. A cancel is judged exactly.
- A breaker that is changed during a run, or trades from before the run that are still in the window.

## In `bench`

`--workload auction` measures the other shards by the generated traffic itself, which is open loop and uses every gateway. A probe that sends one order at a
time, as `chaos giant-sweep` has, would see one pair through one gateway.

**The target, a wait of under 30 ms on other shards, is missed.** In three runs at `ac78996d`, with a million orders, their longest wait was 123, 96 and 62 ms, and the uncross took 7.7, 5.8 and 5.5 s.
Other tenants took 153, 1 and 22 s of processor time. The run that they left alone missed too, so they do not explain it. The cause was not looked for.

`--breaker` is off by default, so that figures compare with those of earlier releases. The default traffic stays within 1% of its middle price, so it pays for
the window and never trips.
