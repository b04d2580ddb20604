# Figures of 0.6.0

The [manual](../docs/benchmarks.md#figures) has the verdicts. This page has the runs behind them, and what the manual had before.
The released commit itself was not timed. Hosts were 32-core AMD EPYC virtual machines that ran nothing else, a fresh one for each block, so only figures of one block compare.
*Stolen* is the processor time that other tenants took. No run had a violation, or a refusal except for shards that were down, or as the pages on separate machines say. Seeds were new for each round, and most were not kept. Release 0.5.0 is `c11d53da`.

## At 300,000 a second

The three rounds at `0cb9b566` are [below](#three-rounds-beside-050-and-aeron), with the single runs at `07bcb427` and the one with 20 million accounts.
The baseline's figures are the worst of [its last three runs](baseline-comparison.md#the-baseline-and-010-against-a99904b); on other days it stalled for seconds.
exchange-core was not run again. Its figures, and those of 0.5.0 that the manual marks †, are from when the targets were set: three runs of 5 to 25 s on a Zen 3, or single runs on 32 small machines.

## The highest rate

`5cbe327c`, on a Zen 3, by `bench --workload steady --ramp --check-later --warmup 8 --seconds 12 --rate R`, and `peers/compare --arrivals steady --seconds 12 --systems aeron --wait spin`.
In the first round 229 s were stolen from the new build, and 114 s from 0.5.0 and Aeron. In the others it was under 2 s.

| p50 / p99 / p99.9, ms | Round 1, disturbed | Round 2 | Round 3 |
|---|---|---|---|
| New, 1.5 million; longest gap | 3.37 / 271 / 295; 241 | 1.96 / 6.32 / 12.7; 22 | 2.51 / 7.95 / 13.8; 23 |
| New, 1.3 million | 501 / 899 / 918, with 1.235 million answered | 1.73 / 5.91 / 15.1 | 1.67 / 4.50 / 9.40 |
| 0.5.0, 800,000 | 2.27 / 399 / 434 | 33.8 / 657 / 688 | 1.81 / 4.76 / 10.3 |
| Aeron, 1.5 million | 2.19 / 52.9 / 68.7 | 1.32 / 5.76 / 8.85 | 1.41 / 6.02 / 50.5 |
| Aeron, 2 million | 286 / 681 / 686 | 1.48 / 4.60 / 8.75 | 1.75 / 8.03 / 19.7 |

Nobody held a rate in three runs of three. The disturbed round counts, and an earlier run at 1.5 million had missed too, with 13.4 ms.
`verify/bench/draw-rates` draws the manual's chart from these runs and those at 300,000, which `verify/bench/rates.csv` lists.

Overloaded, in one unchecked run each:

| Workload, and rate offered | Commit | Answered a second | By 0.5.0 |
|---|---|---|---|
| `steady`, 2.3 million | `34566aa7` | 1,681,744 | 745,204 |
| `heavy-trading`, 1.1 million | `34566aa7` | 880,469 | 468,110 |
| `one-pair`, 2 million | `21d066b3` | 1,284,763, with 111 s stolen | 1,079,240 |
| `steady`, 1.5 million, checked | `21d066b3` | 629,875, with 800 s stolen | Not run |

At 600,000 a second with `--set own_cores=0`, one run of 20 s at `06a892a9` took 6.8 cores.
`bench --rate 600000 --ramp --seconds 12 --check-later --set own_cores=0` then ran in turn with 0.5.0. The sampler of processor time failed, so it gave only latencies, and the median was higher in each round.

| ms | 0.5.0 | `49ab3a85` |
|---|---|---|
| p50 | 2.24; 2.16; 2.07 | 2.39; 2.36; 2.26 |
| p99 | 6.7; 6.6; 6.0 | 6.5; 6.7; 6.4 |

## A panic, an uncross and the text APIs

All at `a5fc1bd6`, and checked.

| Run | Result, ms |
|---|---|
| `--workload panic --warmup 14 --seconds 11`, twice: p50 / p99 / p99.9 | 1.16 / 26.3 / 44.1; 0.99 / 31.9 / 69.2 |
| Its cancels' p99; longest gap; send lag at the p99 | 25.4 and 32.2; 75 and 91; 2.4 and 6.9 |
| `--workload auction --breaker --warmup 3 --seconds 11`, twice: the uncross; the same shard's wait; other shards' | 5,815 and 4,787; 5,715 and 4,676; 28.4 and 31.3 |
| `--door websocket`, 12 s | 1.85 / 8.90 / 15.4 |
| `--door fix --accounts 200000 --check-later`, 12 s | 30.7 / 249 / 277 |
| FIX with two partitions | 76 / 1,113 / 1,180 |

[Fast FIX and WebSocket](fast-text-apis.md) has FIX's three earlier runs. The manual also counts the panic and the uncross at `c4bff4c9`, [below](#an-uncross-and-a-panic), since no change for speed came in between.

## What must not get worse

In turn with 0.5.0, at `a5fc1bd6`. In the first round, which had `snapshot-stall`, 103 s were stolen from 0.5.0 and 35 s from the new build. In the others it was at most 10 s.
Peaks are of a funds member, settlement, the busiest shard's process and other matching.

| `chaos` | 0.5.0 | New |
|---|---|---|
| `kill-funds-leader --warmup 5 --check-later`: longest gap, ms | 23.1; 24.5; 32.8 | 26.3; 33.5; 27.0 |
| Its highest peaks, MiB | 1,577 / 892 / 451 / 429 | 1,609 / 906 / 573 / 518 |
| `snapshot-stall`: matching's stop; longest gap, ms | 2.19; 37.9 | 0.81; 39.6 |
| Its peaks, MiB | 1,824 / 920 / 406 / 184 | 1,851 / 907 / 453 / 208 |
| `giant-sweep`: the wait on another shard; on the same, ms | 19; 81 | 22; 88 |
| `largest-calls` | 88; 351 | 100; 323 |
| `flood --accounts 200000 --resting-orders 1500000` | 23; 31 | 27; 32 |
| [`replay-storm --accounts 200000 --warmup 3 --check-later`](restart-cost.md#three-storms-thread-by-thread), s, on another host, at `4db4893a` and `8c5fb92b` | 4.86; 5.43; 5.12 | 6.40; 6.32; 5.25 |

**`settlement-lag` has no figure.** At full size it takes about 23 minutes, longer than a run on an idle host could last. One attempt on a host at a load average of 240 to 430 stalled behind its own checker, and was ended.

## A minute, an upgrade and a lost shard

One run each, at `49ab3a85`.

| Command | Result |
|---|---|
| `bench`, for 60 s, checked as it ran | 0.68 / 1.87 / 16.2 ms, and a longest gap of 60 ms |
| `chaos rolling-upgrade --outage 1` | Longest gap 228 ms, with 122 s stolen |
| `chaos lose-shard --outage 10` | The backup took 2.8 s, and the rebuilding 9.8 s |

## Separate machines

[Three zones](three-zones.md) has the runs at `899c592f` and `8b4f8991`, [two sites](two-sites-measured.md) those at `5cbe327c`, and [healing](healing.md) its one small run.

# Earlier builds

These are from when the build was only level with 0.5.0.
They predate [shared-memory links](shared-memory-links.md) and [tables outside the heap](off-heap-tables.md).

## Beside 0.5.0

`bench --rate 300000 --seconds 20` on an idle 32-core AMD EPYC virtual machine, three runs each in turn, with no refusal or violation.
The two are the same within the runs' spread, although only the newer one archives every order.

| Result, ms | 0.5.0 | `7d8fe88a`, before release 0.6.0 |
|---|---|---|
| p50 | 1.04; 0.83; 1.04 | 0.86; 0.86; 0.82 |
| p99 | 2.6; 1.9; 2.7 | 2.3; 2.5; 2.5 |
| p99.9 | 5.4; 3.9; 6.5 | 4.6; 5.4; 5.5 |

## Beside Aeron's echo

`peers/compare --rates 300000 --seconds 25` at `8ae73537`, alternately, on a 32-core AMD EPYC virtual machine. Aeron spins. The target, 0.7 of Aeron's p50 and p99, is missed.

| The three runs, ms | Kestrel | Aeron |
|---|---|---|
| p50 | 0.89; 0.75; 0.72 | 1.06; 0.99; 0.93 |
| p99 | 3.35; 2.17; 2.02 | 2.32; 2.24; 2.03 |
| p99.9 | 6.6; 3.8; 5.6 | 5.4; 6.4; 4.5 |
| Longest gap with `--kill-leader` | 29; 30; 62 | Not run |

# What the manual had before the release

The figures are from release 0.4.0 or earlier, except those [beside 0.5.0](#three-rounds-beside-050-and-aeron) and those of [a ladder](#a-ladder) and [an uncross and a panic](#an-uncross-and-a-panic).

Unless the command says otherwise, the load is the [default traffic](../docs/benchmarks.md#the-default-traffic): 300,000 messages a second over 2 million accounts and
400 pairs, for 60 s after 10 s of warm-up. The cluster, the load generator and the checker share one host and one disk. Latencies run from
send to result. [Chaos](../docs/chaos.md#the-failures-of-scale) defines the figures of recovery, and [the journal](README.md#speed) has the targets and earlier runs.

The hosts were 32-core AMD EPYC (Zen 3) virtual machines. On a *busy* host, other tenants kept the cores waiting, which lengthens latencies.
Latencies are p50 / p99 / p99.9, and a row is one run unless it says more. An *unchecked* run was stopped before its closing checks. [The record](figures-0.4.0.md) has each run's commit and seed, or links to them.

| What is measured | Figure | Command |
|---|---|---|
| Latency, unchecked | p50 0.91 ms, p99 2.22 ms | `bench --seconds 12 --stages --check-later` |
| Latency in three runs, on a busy host | 1.06 / 2.51 / 4.8; 0.98 / 3.56 / 6.6; 1.07 / 4.24 / 6.1 ms | `bench --seconds 15` |
| Highest rate with a p99 within 10 ms, on a busy host | 1 million a second, at 1.6 / 8.4 / 16.2 ms | `bench --workload steady --ramp --check-later --rate 1000000` |
| Offered 1.1 to 1.4 million a second, in five unchecked runs | Overloaded: 0.59 to 1.12 million answered a second | The same with `--seconds 10` or 12 |
| Processor time at 600,000 a second without polling, in three unchecked runs | 7.3 to 7.5 cores | `bench --rate 600000 --seconds 10 --check-later --set own_cores=0` |
| The `venue` layout, on a very busy host | 6.5 / 37 / 50 ms | `bench --layout venue --seconds 10 --check-later` |
| From the first request after a start | 0.97 / 4.5 / 7.6 ms | `bench --warmup 0 --seconds 8 --check-later` |
| A new listing, likewise | 1.1 / 5.8 / 8.8 ms | The same with `--workload listing` |
| A market crash, likewise | 1.1 / 10.0 / 13.1 ms, with no refusal. The cancels' p99 is the same | `bench --warmup 0 --seconds 25 --workload crash` |
| A balance read; reuse of freed money | p99 4.08 ms; 4.05 ms | `bench --workload reads --seconds 10` |
| One account at 400,000 a second, unchecked, on a busy host | p50 1.2 ms, p99 4.8 ms | `bench --workload one-account --ramp --rate 400000 --seconds 8 --check-later` |
| One pair, offered 800,000 a second, likewise | Overloaded: 758,000 answered a second | The same with `one-pair` |
| A trade for every two messages, offered 600,000 a second, unchecked | Overloaded: 507,000 answered a second | The same with `heavy-trading` |
| Adding a partition: the pause of the accounts that move; the longest wait of the others | 571 ms; 46 ms | `chaos add-partition --check-later` |
| Longest gap when the funds leader is killed, in three runs | 30, 38 and 26 ms | `chaos kill-funds-leader --warmup 5` |
| When a gateway is killed with 10,000 connections open; the slowest result | 1.7 s; 3.1 s | `chaos kill-gateway --workload many-connections --check-later` |
| Longest stop of matching for a snapshot of 3 million orders; the slowest result, which includes the kill of a twin | 1.3 ms; 43 ms | `chaos snapshot-stall` |
| Peak memory in that run: a funds member; settlement; the deep shard's process; other matching | 1,740; 888; 411; 172 MiB | The same |
| Settlement 360 million requests behind: its drain under load; the most disk that a process held. Beside other work, on a Zen 5 | 46 s; 2.1 GiB, with no refusal | `chaos settlement-lag` |
| Recovery when all 40 matching processes are killed; with every newest snapshot damaged | 4.6 s; 5.9 s | `chaos replay-storm`, `chaos replay-storm-corrupt` |
| Live p99 before one twin of each shard is killed; while they die; while they restart | 4.7; 27; 14 ms | `chaos replay-storm-one-twin` |
| Restart of a funds member; of settlement; of the whole cluster | 4.5 s; 3.0 s; 8.0 s | `chaos restart-times` |
| Longest wait on another shard; on the same shard, while one key sweeps 3 million orders | 23 ms; 101 ms, with no refusal | `chaos giant-sweep` |
| The same while it lists and cancels a million orders | 147 ms; 484 ms, with no refusal | `chaos largest-calls` |
| The same while it floods the venue | 31 ms; 44 ms, with no refusal | `chaos flood --accounts 200000 --resting-orders 1500000` |

## Three rounds beside 0.5.0 and Aeron

`bench --seconds 20 --check-later`, and Aeron's echo by `peers/compare --rates 300000 --seconds 20 --systems aeron --wait spin`. They ran in turn, three times,
on a 32-core AMD EPYC virtual machine, with no refusal or violation. Other tenants took at most 9 s of processor time from a run.
The target, 0.7 of Aeron's p50 and p99, is missed: the worst runs have 0.77 and 1.0. Its p99.9 is missed too.

| Result, ms | 0.5.0 | `0cb9b566`, before release 0.6.0 | Aeron |
|---|---|---|---|
| p50 | 0.99; 1.01; 1.06 | 0.80; 0.72; 0.66 | 1.04; 1.04; 0.99 |
| p99 | 2.37; 2.41; 2.71 | 2.31; 1.93; 2.11 | 2.83; 2.51; 2.11 |
| p99.9 | 5.3; 5.1; 4.2 | 5.1; 4.5; 9.5 | 5.0; 4.8; 5.0 |

These are single checked runs of 10 to 12 s with `--ramp`, on such a machine, with no refusal or violation.

| p50 / p99, ms | 0.5.0 | `07bcb427` |
|---|---|---|
| `--door websocket --accounts 200000` | Overloaded: 211,000 answered a second | 1.5 / 6.4 |
| `--door fix --accounts 200000 --rate 200000` | 9.8 / 116 | 4.9 / 19 |
| `--workload steady --rate 1500000 --check-later` | Not run | 2.2 / 13.4 |

With `--accounts 20000000 --pairs 2000`, one checked run of 15 s at `c4bff4c9` had 0.69 / 3.8 / 6.4 ms.

One thing is slower. In one run each of `chaos replay-storm --accounts 200000 --warmup 3 --check-later`, 40 shards were back in 6.2 s at `21d066b3`, and in 4.7 s with 0.5.0.

## Upgrades and larger failures

At 300,000 a second on such a machine, before release 0.6.0, with no violation.

| `chaos` scenario | Commit | Result |
|---|---|---|
| `rolling-upgrade --outage 1` | `e09b4b9a` | Longest gap 182 ms and no refusal, in one run |
| `switch-site`, with both sites on the machine | `41205eb2` | Longest gap 210 ms and no refusal, in one run. The standby lagged 2.8 ms |
| `lose-shard --outage 10`, with a backup under a minute old | `0bfb2438` | 14 shards rebuilt in 13.9; 11.1; 10.8 s |

## A ladder

The cluster's processor time to move 20 levels, by one [quote](../docs/quotes.md) or by 20 replaces. It is one run of `LADDERS=15000 SECONDS_EACH=6 verify/bench/time-quotes` at `d0f6c945`, on a virtual machine that ran nothing else, with no refusal or violation.

| Ladders a second | 20 replaces | One quote | Ratio |
|---|---|---|---|
| As many as it takes: 59,000 by replaces, 243,000 by quotes | 121 µs | 32 µs | 0.27 |
| 15,000 | 414 µs | 338 µs | 0.82 |

## An uncross and a panic

From before release 0.6.0, on a 32-core AMD EPYC virtual machine, with no refusal or violation. The uncross ran at `ac78996d`,
while other tenants took 153, 1 and 22 s of processor time.

`bench --workload auction --breaker --seconds 20 --check-later` uncrosses a million orders, in about 899,500 trades.

| What is measured | The three runs | Target |
|---|---|---|
| The uncross | 7.7; 5.8; 5.5 s | |
| Longest wait on the same shard | 7.5; 5.3; 5.0 s | |
| Longest wait on another shard | 123; 96; 62 ms | 30 ms: missed |

Since busy shards have had [threads of their own](busy-shards.md), one checked run of 12 s at `c4bff4c9` had 66 ms, so the target is still missed.

`bench --workload stops --warmup 8 --seconds 5 --check-later` sets off 20,000 stops, beside 300,000 requests a second. These runs are at `e32f381a`, and other tenants took 49, 3 and 2 s.

| What is measured | The three runs, ms | Target |
|---|---|---|
| The cascade | 341; 330; 329 | |
| Longest wait on the same shard | 194; 188; 174 | |
| Longest wait on another shard | 17.1; 6.8; 27.8 | 30: met |

`bench --workload panic --warmup 14 --seconds 11 --check-later --stages` times a hard market crash. These two runs are at `c11dded7`, and other tenants took 5 and 7 s.

| What is measured | The two runs, ms | Target |
|---|---|---|
| Result p50 | 1.0; 1.3 | |
| Result p99 | 41; 52 | 30 ms: missed |
| The cancels' p99 | 39; 50 | 10 ms: missed |
| Longest gap | 87; 115 | |
| The generator's send lag at p99, which the latencies include | 11; 28 | |

One run at `c4bff4c9`, without `--stages`, had a p99 of 32 ms, and 35 ms for cancels.

## Rate on separate machines

Virtual machines on shared AMD EPYC (Zen 5) hosts, with TLS, laid out as in [Several machines](../docs/machines.md#choosing-a-layout), except that a spare or the second settlement twin often shared a machine. Their traffic passes through a tunnel that uses their own cores,
and their speeds vary up to twofold. The load is `bench --dir D --generators N --rate R`, with up to ten generators of 4 cores. The floor's p50 / p99 was 5 to 6 / 9 to 12 ms. [The journal](scaling-out.md) has every run, and 0.2.0 beside it.

| Layout | Requests a second | Seconds | Result p50 / p99, ms | Closing checks |
|---|---|---|---|---|
| Small, on four sets of machines | 300,000 | 20 | 6.0 / 11.1; 6.3 / 14.2; 8.0 / 18.7; 6.5 / 12.5 | Passed |
| Small, with a quick leader; a slow one | 900,000; 500,000 | 12 | 7.7 / 19; 7.8 / 16 | Not run |
| `venue` | 300,000 | 30 | 9.9 / 19.7 | Passed |
| 52 shards on 92 machines, with 11 relays | 300,000 | 30 | 12.3 / 38.5 | Passed |
| Five partitions | 2.5 million | 12 | 20 / 61 | Not run |
| Ten partitions | 5 million | 60 | 42 / 73 | Passed |
| Ten partitions | 6 million | 60 | 42 / 534, nearly all of it send lag. Three more runs had a p99 of 220 to 386 | Passed; not run for those three |

The rows of several partitions are from before the [order log](../docs/partitions.md). With it, and the 30 machines that `init --rate 2000000` lays out over three zones, [single runs](three-zones.md) gave:

| At 2 million a second | Quiet machines | Machines that lost up to 59% of their time to neighbours |
|---|---|---|
| The floor's p50 / p99 | 5.8 / 11.7 ms | 17 / 39 ms |
| Result p50 | 20 ms | 46 ms |
| Longest gap when a zone with two leaders is cut off | 661 ms, and no refusal | 860 ms |
| One partition is cut off: the other accounts' longest gap | 66 ms, and no refusal | 502 ms. It fell behind once the partition was back |
| Closing checks | Not run | Passed |

Ten partitions on the busy machines answered 4.7 of 5 million a second, at 113 / 1,240 ms.

The largest cluster that has traded had 112 machines, or 250 hosts as namespaces of one machine (`verify/many-hosts`). One of 1,000 has only been [simulated](../docs/simulator.md).

In `venue`, all 40 matching processes were live 3.7 s after being killed together, and settlement made up 361 million requests in 29 s. With ten partitions at 3 million a second, the longest gap for a power loss was
271 ms for a funds leader, 241 ms for a gateway and at most 103 ms for the other roles. A leader with a slow link was replaced, and service was normal, within 1.1 s.

## Peers

[Peers](../docs/peers.md) says what each system does, and how to run it. These ran in turn with the rows for latency and the highest rate on a busy host, which disturbed them unequally: Aeron with
`peers/compare --systems aeron --wait spin`, for 15 s at 300,000 a second and for 8 s at steady rates. The load generator is cheaper than 0.2.0's, which is part of any gain against that release.
The *floor* is a C program, kept outside this repository, that passes 40-byte
messages through the same six hops and two syncs, and does no work.

| System | p50 / p99 at 300,000 a second | Highest rate within a p99 of 10 ms |
|---|---|---|
| Kestrel 0.2.0 | 1.50 / 5.39; 4.68 / 19.3; 2.02 / 6.00 ms | Under 500,000 a second, where its p99 was 35 ms |
| Aeron Cluster, spinning, which only echoes | 1.02 / 2.60; 4.18 / 18.0; 1.81 / 5.72 ms | 1.3 million a second, with a p99 of 8.3 ms. At 2 million it was 22 ms |
| The floor | 1.00 / 1.54; 1.23 / 2.11; 1.18 / 1.81 ms | |
