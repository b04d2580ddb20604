# Spreading the checker over machines

**The problem.** Ten minutes at 2 million requests a second are 1.2 billion requests and 65 GB of record, on machines of 8 cores and 32 GiB. [The checker](checker.md) ran in the director, behind one thread that merged
the generators' records. With real traffic it took 4.9 µs a request, or ten cores at that rate, and shared the machine's memory with the audit.

All figures are threads' processor time for each request of the run, on a host with a load of 60 to 110 on 32 cores. Only those that were taken side by side can be compared.

## Where the time went

Two generators at 400,000 a second, with 2 million accounts and 400 pairs. A request makes 3.4 records of 54 bytes together, and 1.1 effects.

| | Measured, µs | Least, *estimated* | How that is counted |
|---|---|---|---|
| Merging | 0.43 | 0 | Nothing needs it |
| Pair stages | 2.65 | 0.45 | Three cache misses in a row for an order and its neighbours, at 0.1 µs, and 4.5 records to unpack or pack |
| Account stages | 1.8 | 0.45 | Four misses, for a balance and an id |

Profiles of the spread form show no costly rule. They are cache misses: in the books, in the balances and ids, and among the requests in flight.

## The design

- **A tick is a microsecond.** An earlier plan dropped ticks from clocks, since a coarse tick would excuse a read that follows its fill at once. But a recording can add one to its time wherever its own order matters.
  Between recordings the clocks were already trusted. So nothing merges, and each recording goes straight to each pair stage.
- **Stages go in rounds of 20 ms of record.** A pair stage ends a round with a chunk to every account stage. TCP's own flow control then holds everything back to the generators' disks, and nothing else has a queue.
- **Only two promises span all shares:** the sum of each asset, and the makers' limits by value. Each share returns its part of them. Fees go to account 0's stage as one last record.
- **The busiest pair has its own thread,** which takes 0.22 to 0.25 µs for each request of the run. That allows 4 million a second, however many machines there are.

| Not chosen | Why |
|---|---|
| The director merges, and deals the records out | One thread would unpack and pack everything, and stop near 2 million a second |
| Every checker gets all records, and merges them the same way | Each machine would pay for the merging and for the whole stream |

## Each change by itself

One captured record of 14 million requests was replayed by each build, three builds at a time, through five pair stages and three account stages.

| Change | Pair stages, µs | Account stages, µs | Kept |
|---|---|---|---|
| Spread, with hash maps by tick | 1.67 | 1.83 | |
| A timing wheel for the sweep | 1.69 | 1.61 | Yes |
| Also holds counted by milliseconds | 1.57 | 1.62 | Yes |
| That build again, in a second round | 1.45 | 1.61 | |
| Tables with half of their buckets empty | 1.52 | 1.58 | No gain |
| Also fetching the sweep's rows ahead, in batches | 1.54 | 1.48 | No: 4% of the whole, for a class. The history has it as "Try fetching the sweep's rows ahead" |

In a live run the first spread build took 5.2 µs, and not 3.5: threads that wake often on a crowded host find their caches cold. So **the gain is in spreading, and only about a tenth in cost.**

**The generator.** Recording was a fifth of a sending thread's time on separate machines, under a lock that it shared with the threads that sent the record. Now it reads the clock and copies, and another thread packs.
Side by side in a loop, that took a request from 310 ns to 180. The rest of a sender is the client library, TLS and the traffic. On small virtual machines, senders with 110,000 to 200,000 requests a second each were up to 74% busy before this change,
so 2 million a second want 18 or 20 of them.

## The hard cases

Each was run in network namespaces, with two generators, two checkers and 2,000 pairs, at 200,000 a second.

| Case | Result |
|---|---|
| A zone with the leader is cut off and comes back, and then the standby is promoted | No violation and no inconclusive check, twice. In one run requests waited for up to 58 s. The closing checks read the standby |
| A checker is paused for 20 s | The generators' backlog went to disk, and the check had caught up 20 s after it went on |
| A checker is killed | The run failed within 5 s, and all its processes ended |
| Balance reads while results take seconds | Each open read of a maker held objects for all its 2,000 assets. A checker's heap grew to 13 GB, its collections took 5 s, and it ended 30 s late. Now only assets that differ from what was certain get any: 2.9 GB, 2 s, and not late, though that run's stall was milder. Old and new gave the same counts on 6,306 doctored reads |
| 4 million accounts | [The audit ran out of memory](bugs/the-audit-held-every-state-twice.md), and now needs half as much |

## What stands in the way

- **The checker is about three times its least cost.** A request in flight is an object of four cache lines, found through a hash map for each of its records, and each pair's state is some twenty objects. Flat rows would mean rewriting the rules, whose plainness is what makes them worth trusting.
- **Ten makers send most requests, and an account cannot be divided.** Of three account stages the busiest had 42% of the work.
- **Memory follows what is in flight.** A balance takes about 80 bytes, so 20 million accounts take 8 GB among the checkers. If one generator hears nothing while the others trade on, their requests wait behind its missing `pair_seq`s, at about 550 bytes each (*estimated*). Two checkers hold some 15 s of that at the full rate.
- **The full size was not run here:** at most 500,000 a second, 4 million accounts and 70 s. So the sizes in the manual are scaled from processor time and memory. Runs at 2 and 4 million a second were spoilt by a host that lost 40% of its time to others.
