# Checking clients' histories as they stream

## The problem

Half an hour at 300,000 requests a second is 540 million requests, too many to keep and check afterwards. Reports are
ordered only within an account and pair, and a balance depends on every pair that the account trades.

## Events

Each request's first event gives its `pair_seq`, so a pair's requests can be put in order and run on a second book. A list of
events for each `pair_seq` would need a last-seen number for every account and pair to check order, and that grows with
history. Instead an account has one queue on a pair, holding whichever of the reported and expected events came first.
It checks order and content together, and is empty when nothing is in flight.

The ledger is compared by a count and a digest for each pair. Keeping the trades would name the one that differs, but would
cost about 2 GB over half an hour.

## Balances

Finding an order of all operations that explains every read is a subset-sum problem. Each effect on an account instead
gets the tick before which it cannot show and the tick after which it must. A second stage sweeps through the ticks behind
the oldest unanswered request. Bounds on each figure alone would pass a read that shows half of a trade, so with up to seven
effects in flight (at most 3^7 combinations) the search is exact.

The clock is a shared counter that moves every 128 records and at each read, so recording needs no call to the system's
clock. Equal ticks are always settled in the venue's favour.

A first design of the overspending check subtracted an order's own refund from everything credited by the time of its
acknowledgement. That accuses a correct venue: another order may spend the refund and be acknowledged first. The check
uses two weaker bounds, each of which always holds.

## A false alarm: recorded after it had left

`chaos random --seconds 180 --threads 8 --door all --rate 300000 --seed 598817825` at `ea66fe6`, on an overloaded host, reported
two reads of an account that showed one sale more than the checker allowed. `available` was right, as it is when a resting order
sells. The first suspect was the checker's guessing, since it had given up on 6.7 million checks. That was wrong: it judges no
read that began before it caught up.

The fault was the load generator's. It recorded a request after offering it, and the HTTP client writes to its socket inside
`offer`. A sender that then lost its core, or waited for the checker, let the order trade, and the maker's thread read the
result, before the record had the order. A sleep of 20 ms before one record in 97 shows it, with
`bench --chaos-checks --rate 2000 --threads 4 --accounts 20000 --seed 598817825`:

| Door | Recorded | Requests | Violations |
|---|---|---|---|
| HTTP | After the offer | 32,296 | 12, among them reads one trade ahead of the bounds |
| Binary, which writes only in its next step | After the offer | 32,297 | 0 |
| HTTP | Before the offer | 92,583 | 0 |

The first run's record was not kept, so this shows a cause with the same symptom, and not that there was no other. The checker now
also objects to a maker's fill that precedes its taker's sending, which needs no read to fall in the gap.

## Waiting without giving up

The sweep used to give up when 8 million effects waited on a thread. It counted them as it took them in, so a thread that was
merely behind gave up too: its four full lanes hold 9.6 million. It now sweeps first, and packs what still waits. Spilling to a
file would have no bound at all, but would write to the disk that a run measures and fills.

## Speed

The direct form checks 0.38 million requests a second at full size. In the parallel form about half of the profile's samples
are look-ups in the large tables of balances, orders and ids. Huge pages changed nothing (3.1 million a second on eight
threads either way), and the parallel collector gave 3.4. More threads are what helps: 4.8 million on sixteen.

## Two million a second, from generators

Ten minutes at that rate are 60 GB of record, and a run failed once its backlog filled the machines' memory. Three things could limit the checker. `Throughput 12 10 20000000 1000000 merged`
gives each thread's processor time, here on a crowded host:

| Limit | For each request of the run | Allows | Change |
|---|---|---|---|
| Memory for the backlog | 50 bytes | About 90 s, on a checker of 4 cores | Generators move their backlog to a file, on a thread of its own |
| The one thread that merges the recordings | 0.25 µs | 4 million a second | None |
| The busiest of six pair threads | 0.29 µs | 3.4 million a second | The busiest pair has a thread to itself. The gain of that alone was not measured |

**Wrong guess:** that the merger stops near 2 million a second. That came from 0.5 µs measured at a low rate. The plan was to derive ticks from the clocks, so that each pair thread could merge for itself, on any machine.
But the account stage visits every tick, and a tick as coarse as the clocks' error would excuse a read that follows its fill at once. With twice the room that is needed, it was not built.
These figures are from a synthetic history. Real traffic cost twice as much, so the merger has since given way to [a check on several machines](spread-checker.md), and `merged` has gone with it.

## Bugs found

The doctored histories showed two wrong names, though no missed violation. An id that had been refused and then sent again
stayed marked as refused, so its later faults were called `NO_EFFECT`. An event of a refused order that collided with a real
event was called a breach of the trading rules.
