# A busy shard, and the path of a crash

## The problem

During an uncross of a million orders, requests on other shards waited up to 93 ms, against a target of 30. In `bench --workload panic` the p99 was 41 to 52 ms, against 30, and 10 for cancels.
[The last look](stalls-and-crashes.md#the-crash-a-second-time) had put 26 to 33 ms of that in matching, and 10 to 16 in reporting.

## How it was traced

A Java agent notes every call of a dozen methods that takes over 0.2 ms, in all processes and on one clock, and the generator notes its slow results. `verify/bench/spans/run.py` joins them. Both are on the branches `measure/spans-1`, `-2`, `-4` and `-5`.
Unless it says otherwise, a figure is one run on an idle 32-core EPYC. Traced runs were ended before their closing checks.

The first traces, on a crowded host, showed both causes:

- A wave of sweeps is a few bytes of input, and shards were lent to the helper by their input. So one thread matched 13 shards for up to 20 ms, and sent nothing until it had done all.
- A piece held all the stamps that had come, and an uncross does 256 trades for each. The longer a turn took, the more stamps the next one had, up to 35 ms.

## Who applies a shard

| Option | |
|---|---|
| Every shard on a pool, always | Not built. An ordinary batch takes a process 30 µs, which is less than waking a thread |
| Guess from the input, by market orders and prompts | Not built. A cascade or a failing `fok` looks like any order |
| Time each piece | The simulator has no such time, and only the loop may read the clock |
| Stop in the middle of an entry, and go on on another thread | Not built. It would spare the loop one entry of about 2 ms, for a second way to suspend every rule |
| **Go by what the shard has just done** | Kept |

Work is counted in bytes of output, or in orders looked at if those are more. The loop applies shards until a turn has done some 400 requests' worth, and gives the rest to three helpers (`OffloadPool`). A shard that did so much by itself goes there at once
the next time. The helpers share one queue, and each piece is published as soon as it is back. This replaced the review of the load, the split by percent and the helper's own thresholds.

| | Before (`a553feb1`) | With it (`2c44fbc1`) |
|---|---|---|
| The uncross | 6.1 s | 4.2 s |
| The p99 of that whole run | 51 ms | 14 ms |
| The longest wait on other shards | 87 ms | 72 ms |
| `panic`, p99 in two runs | 42, 55 ms | 40, 59 ms |
| Its send lag's p99 | 11, 36 ms | 30, 40 ms |

**By itself it met neither target.** Later, with shorter turns in the gateway, rings between processes and a generator that keeps its schedule, the longest wait was 28 ms in two traced runs, among one result in 16. Those three were not timed apart.
The 28 ms come with the uncross's first piece. The next worst, 24 ms, comes when the shard answers all that had waited for it. Between them the worst was 8 and 11 ms.

## After the shards

A wave is 125,000 trades. Each gateway reads all of them, and the generator's two threads get 380,000 reports. Processor time for one wave, in ms:

| | Each gateway | Each sending thread | Result p99 |
|---|---|---|---|
| With a gateway's turns kept short (`e331ee26`) | 29 | 28 | 47 |
| And a warm-up that has sweeps, auctions and stops (`b54dd94f`) | 26 | 24 | 42 |
| And trades copied into reports without decoding (`69ec1563`) | 17 | 27 | 42 |
| The same, with four sending threads | 22 | 14 | 47 |

- **Short turns.** A turn took an entry from every shard before it sent or forwarded anything. Now shards with a backlog share 128 KiB a turn, and the others pass them. The share grows while the backlog lasts, since many connections need long turns.
- **`PlainTrade`** finds a trade's numbers by where they end. Replaying a wave on a crowded host, routing took 0.82 of the time, with the same bytes. Labelled orders and fee classes take the general way.
- **The warm-up** (`RareTraffic`) did not shorten the uncross's first piece, which took 7 ms without it and 6 with it. It was kept for the one run above, in which a third fewer requests waited over 5 ms.
- **A gateway's heap.** `HeapWarmer` took every young generation for 24 MiB. A gateway's has 192, so its old one was never warmed, and each huge page of a stream's growing buffer stopped its loop for up to 9 ms.

**The crash's targets are missed.** With the gateway's heap warmed too (`cbb00054`), the p99 was 54 ms, and 67 with five sending threads, while other tenants took 30 and 8 s of processor time. What stands in the way:

- **The first wave decides the p99.** It comes with 25,000 cancels at one instant, and its longest waits were 130 to 160 ms, where later waves had 30 to 50. No long call explains that, and most of it lies after matching.
  On a crowded host the generator's JVM dropped 30 compiled methods in the crash's first two seconds, `Reporter.onReports` among them, because branches were taken for the first time. It now has the cluster's trap limits, and drops none for that reason.
  That was not timed, and it may cost the generator a tenth of its speed, as it does the state machines. A firm's own JVM can meet the same.
- **A client needs about 130 ns a report,** with the generator's record of it. That is 25 ms a wave on each of two threads, and results queue behind them. So 10 ms for cancels needs fewer reports or a cheaper client.
- The busiest pair's 30,000 trades take one helper 15 to 20 ms. The decider is over 80% busy for 70 ms and more after each wave.

## At the release

Two checked runs of each at `a5fc1bd6`, on an idle host, with no refusal or violation. Times are in ms.

| | Run 1 | Run 2 | Target |
|---|---|---|---|
| `panic`: p99 of all requests | 26.3 | 31.9 | 30 |
| Of cancels | 25.4 | 32.2 | 10 |
| Of the generator's send lag | 2.4 | 6.9 | |
| `auction --breaker`: the longest wait on other shards | 28.4 | 31.3 | 30 |

By the worse run all three are missed. Nothing was changed for them since the run that gave the uncross 66 ms, so that difference is no gain.
A new trace (branch `measure/spans-6`) was tried on a host with a load of 250, and showed nothing: one run did not end, and in the other results took 22 s. The profile above is the latest.

## The ordinary tail

2.4 to 4 ms of the p99.9 at 300,000 a second was [a wait for a matching loop](hops-and-the-disk.md#gentle-reads-and-writes). Three things stopped such a loop, and the tables and archives of 0.6.0 had made each worse:

| | | Now |
|---|---|---|
| A young collection | 2 to 3.5 ms, every 5 s | Two thirds of the garbage is gone: two cursors for each message, a stream over all tables for their size, and one over no losses for each archive |
| Chores | Over 0.5 ms, 20 times a second | The size is a counter, and the chores are spread over the tick |
| The start of a snapshot | 0.6 to 3 ms, once a second | Unchanged |

Which commit had brought the wait was not bisected. Afterwards, the four worst waits in 20 s were 7, 6, 5 and 5 ms. Two of them overlapped a collection in matching.

## Quotes at a steady rate

At 15,000 ladders a second a cluster took 5.1 cores, and 6.2 for the same levels as replaces. Unpaced, a ladder costs 32 µs, so 15,000 are half a core. The other 4.6 are what that many single requests cost in batches, syncs and wake-ups.
So no change to the book can bring the paced ratio to a third. Only fewer batches can, which quotes would pay for in latency. Nothing was changed, and it was not timed again.

## Wrong guesses

- That matching was the crash's bottleneck. It only came first: its wait moved to the gateways and the client.
- That gateways took 28 ms a wave, in the first trace. The agent was timing every record. They did take that long on the idle host.
- The first traces began just after the first wave, so their waits could not add up to the p99.
