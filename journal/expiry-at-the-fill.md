# Checking expiry where orders fill

## The problem

"No order trades at or after its expiry time" was kept by preparation. Ahead of each request a shard ended up to 1,024 orders that were due, and if more were left, those in the request's way.
The sweep trusted that. So each new order type had to be taught to the code that clears the way, and three types of 0.7.0 were not: a model tester made
[a buy by amount, a replaced `oco` and a `fok` stop](bugs/orders-traded-after-their-expiry-time.md) trade up to 540 ms late, with no fault.

## Options

| Option | For | Against |
|---|---|---|
| Teach the clearing the three cases | Small | The next order type fails in the same silent way |
| End all that are due before any request | One rule, and no clearing | Orders end at a few hundred thousand a second, so a million that expire at a day's end would stop the shard's cancels for seconds |
| Clear everything within the request's price, whatever its size | No estimate of lots | Each small market order would walk up to 101,000 live orders while a mass expiry lasts |
| Have the sweep end expired makers as it meets them | No clearing | A removal has a `pair_seq` of its own, and cannot lie amid a request's events. It needs a new record, which released clients would pass over |
| Only an invariant at the fill | Never a wrong trade | A shard is deterministic, so both twins would stop at the same entry for good |
| **Clear the way, stop the sweep at an expired maker, and hold an invariant at the fill** | A mistake in the clearing costs one order a `work_limit` | Three layers |

## The design

1. `Intent` says what a request would do to its book, from the request and its target. The clearing and funds' pacing of sweeps both switch over it, with no default.
2. `Taker.sweep`, and a `fok`'s look ahead, stop at a maker that is due, in every piece and for every type.
3. `Extras.addFill` counts each side of every trade, in a sweep and in an uncross. It holds the invariant, by the time that the trade bears.

An order with no expiry time costs one test of a bit in each layer. One that has a time costs a look at the earliest deadline, and a look-up only while some order is due.
Entries from before the rules of 0.8 replay as they were, wrong trades included.

## Why the simulator had missed it

A quarter of its orders had an expiry time, each its own, and funds' timer removes a lone order within 20 ms. The checker also judged only by when a request was *sent*.
`sim --expiries` gives half of the orders one of a few shared times, and the checker now holds each fill's own time against both orders' expiry times.

That was not enough. With the usual traffic, 16 seeds caught only the planted bug of a buy by amount. So those runs also have dense traffic, entries of one trade, and a third of their requests aimed at the rare takers.
Of eight seeds, six then caught the replaced `oco`. None caught a stop that enters after its time, and the `fok` stop was not measured again, so `BoundedWorkTest` holds those two planted bugs.
