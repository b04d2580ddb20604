# A crash, wave by wave

## The problem

`bench --workload panic --seconds 15` had a p99 of 23 to 33 ms, for a limit of 20. It then had 17.2 and 19.2 in two runs with probes, and 25.2 in one without, whose host lost four times as much to its neighbours. **So the limit is within reach, and is not held.**

Its twenty waves have 100,000 to 160,000 trades each. The slowest 1% are 45,000 results, so a wave may have 2,250 over the limit on average. [Earlier work](stalls-and-crashes.md) looked only at the median wave.

## Why the last were last

Probes (`2fc700217`) note each entry in every thread, and each slow result. These are two runs on a 32-core machine that ran nothing else, but lost 15 s to its neighbours. The second had the serial collector in its gateways, which gained nothing.

| | The first wave | The median of the others |
|---|---|---|
| Results over 20 ms | 19,300; 29,700 | 4,300; 3,400 |
| The two senders together, reading reports: busy ms | 123; 188 | 66; 57 |
| One gateway, routing | 46; 36 | 21; 21 |
| The hot shard | 58; 42 | 20; 18 |
| The 39 other shards together | 193; 173 | 54; 59 |

The first wave is about a third larger than the median one, and took two to three times as long. By itself it used half of the allowance. It is also the one that matters, since a venue's first crash has no rehearsal.

- **The client's loop over reports went back to the interpreter.** The first request that was cut short needed a class that had not been loaded. The compiler leaves a trap there, whatever its limits on traps are.
- **One matching process in three had met no long sweep.** The warm-up's auctions and sweeps were all on one pair, which has two twins. No sweep there was long enough to be cut short, or to have the walk through the queues optimised.

In the other waves, a result of 15 to 30 ms spent this long, in ms:

| | Until its batch is appended | Until its shard begins | Until the gateway has routed it | Until the client has it |
|---|---|---|---|---|
| On another pair, two in three | 3.4; 3.0 | 4.3; 3.5 | 7.1; 5.4 | 6.7; 9.0 |
| On the hot pair | 4.6; 4.2 | 9.7; 8.5 | 2.1; 2.0 | 5.6; 7.8 |

**Wrong guess:** that the hot shard is the obstacle. Most slow results are on other pairs, behind the fills in the gateway and the client.

## The limit

A wave of 125,000 trades is 375,000 reports, which one key's two threads read in order. At 140 ns a report that is 26 ms for each, so the last results of a wave cannot be under the limit. The p99 is, once few enough requests are sent while that queue is over 20 ms long.
The count is steep: the last waves are about a third smaller than the first, and have a fifth as many slow results.

| ns a trade | Measured, before | Its bytes at 10 GB/s, and its cache misses if ten overlap |
|---|---|---|
| The hot shard | 600 | 25: the order's row and its bucket |
| A gateway | 160 | 20: two copies, and the tail's bucket |
| The client | 420 | 5 |

The right column is an estimate, and leaves out the instructions. Those are the rest: each profile is flat once the misses below are gone.

## What was changed

Ratios are of processor time, with both builds in turn in one process on a crowded host, and the same bytes from each. The rigs are in `407074cef`.

| Change | By itself |
|---|---|
| A long sweep has 16 queues walked, and the list serves the next sweep (`SweepPrefetch`). Walking a few queues, one miss after another, was 45% of a sweep in a deep book | 0.78 of the time for 660,000 bids at 300 prices; 1.02 for 60,000. In a cluster the hot shard was busy for 18 to 20 ms a wave, and on another host before that for 24 |
| A gateway's tail copies an entry a page at a time, and links its mentions in a shorter loop | 0.84 of routing a trade; 0.79 with the serial collector. No gain shows between those two hosts |
| The client loads that class at its start | The first wave kept the senders busy for 1.35 times as long as the median one, which is its size. It had been 1.9 and 3.3. It had 5,000 results over 20 ms, and the median wave 840, but on a quieter host (`ef6b7516a`) |
| The warm-up takes a pair of every shard, and on every other lap sweeps 4,500 orders | Not timed. Without it, that first wave still took the hot shard 46 ms against 17, while its process compiled for 172 |

The tables above already have the first two.

## What failed

Drawn wave by wave in one run (`08f7f7a01`), 13 waves each:

| | Batches in the first 25 ms | The hot shard is done after, ms | Results over 20 ms |
|---|---|---|---|
| As it was | 18 | 33 | 3,062 |
| Funds leaves a wave's results for 40 ms | 42 | 33 | 2,926 |
| The standby twins wait as long too | 41 | 29 | 2,921 |

**Wrong guess:** that the hot shard waits for funds, since each piece of a sweep needs another batch. It was busy for nine tenths of its time, and had its core for nearly all of that.

**Wrong guess:** that the senders lose much to page faults. They take 3,500 in every wave, since each fill has a new `OrderState` and `bench`'s collector has yet to reuse any memory. With a heap that was touched beforehand they were busy for 44 ms, against 46.
That was the run with a p99 of 19.2, which also had the serial collector in its gateways.

Not built: a second way through a sweep for plain makers. It might save a third of the shard's time, but would be a second copy of the rules, and would not help orders with names.

## What stands in the way

The client's one ordered stream. Nine threads match a wave and two read its reports, three for each trade, and a quiet pair's result waits behind them.
Only a report that stands for many fills, or a connection for each group of shards, would change that. Both change what clients see.
