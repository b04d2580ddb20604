# The figures in the manual of 0.6.0

These do not describe later code: [Benchmarks](../docs/benchmarks.md) does. Unless the command says otherwise, the load is 300,000 messages a second over 2 million accounts and
400 pairs, for 60 s after 10 s of warm-up, with the cluster, the generator and the checker on one host. Latencies run from send to result. Some rows are from builds on the way to 0.7.0, and say so.

## Crowds and WebSockets

These are single runs of builds before release 0.7.0, on an otherwise idle 32-core virtual machine, with 200,000 accounts and no TLS. None had a violation. [The journal](crowds.md#where-the-time-goes) has each commit.

| What is measured | Figure | Command, with `--accounts 200000 --ramp --check-later` |
|---|---|---|
| WebSocket alone, p50 / p99 | 1.5 / 5.5 ms | `bench --door websocket --rate 300000` |
| 10,000 connections, p50 / p99 | 1.6 / 6.4 ms | `bench --connections 10000` |
| One of their two gateways is killed: the longest gap; until all are back | 373; 451 ms | The same with `--kill-gateway` |
| Offered 2 million a second for 10 s: answered a second; until it is calm again | 936,000; 1.0 s | `chaos surge --connections 10000 --threads 5 --rate 200000 --surge 10 --outage 10` |
| A gateway is stopped on purpose, three times: the slowest result of that second | 5.7; 5.7; 5.2 ms | `bench --gateways 4`, without `--ramp`, and `kill` |

## Release 0.6.0

Each command ran three times at `d14b0349`, in turn with an earlier commit, on an otherwise idle 32-core virtual machine (AMD EPYC, Zen 3); the steady rate and the snapshots ran on a second one. Every run passed its closing checks, with no violation.
[The journal](cost-of-0.6.0.md#the-release) has the seeds, and the other commit's runs.

| What is measured | The three runs | Command |
|---|---|---|
| Latency, p50 / p99 / p99.9 | 0.83 / 2.14 / 4.7; 0.78 / 1.90 / 5.6; 0.80 / 1.99 / 4.8 ms, with no refusal | `bench --rate 300000 --seconds 15` |
| A steady 800,000 a second for 60 s. No higher rate was tried | 1.61 / 3.9 / 6.7; 1.41 / 3.4 / 6.4; 1.50 / 3.6 / 6.6 ms, with no refusal | `bench --workload steady --ramp --check-later --rate 800000` |
| Longest gap when the funds leader is killed | 31; 30; 23 ms, with no refusal | `chaos kill-funds-leader --warmup 5` |
| Recovery when all 40 matching processes are killed | 5.8; 6.1; 5.3 s. Orders are refused meanwhile | `chaos replay-storm` |
| Longest stop of matching for a snapshot of 3 million orders | 1.8; 5.2; 1.4 ms | `chaos snapshot-stall` |
| Longest stop for any snapshot, also while the cluster starts: that shard's processes / funds / settlement | 24 / 4.2 / 15; 7.4 / 3.0 / 34; 4.2 / 2.0 / 16 ms | The same |
| The slowest result, which includes the kill of a twin | 37; 51; 36 ms, with no refusal | The same |
| Peak memory in any of the three: a funds member / settlement / the deep shard's process / other matching | 1,837 / 904 / 446 / 210 MiB | The same |

## Earlier releases

This table, and each section below that names no commit or release of its own, is from release 0.4.0 or earlier.

The hosts were 32-core AMD EPYC (Zen 3) virtual machines. On a *busy* host, other tenants kept the cores waiting, which lengthens latencies.
Latencies are p50 / p99 / p99.9, and a row is one run unless it says more. An *unchecked* run was stopped before its closing checks. [The record](figures-0.4.0.md) has each run's commit and seed, or links to them.

| What is measured | Figure | Command |
|---|---|---|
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
| When a gateway is killed with 10,000 connections open; the slowest result | 1.7 s; 3.1 s | `chaos kill-gateway --workload many-connections --check-later` |
| Settlement 360 million requests behind: its drain under load; the most disk that a process held. Beside other work, on a Zen 5 | 46 s; 2.1 GiB, with no refusal | `chaos settlement-lag` |
| Recovery when all 40 matching processes are killed, with every newest snapshot damaged | 5.9 s | `chaos replay-storm-corrupt` |
| Live p99 before one twin of each shard is killed; while they die; while they restart | 4.7; 27; 14 ms | `chaos replay-storm-one-twin` |
| Restart of a funds member; of settlement; of the whole cluster | 4.5 s; 3.0 s; 8.0 s | `chaos restart-times` |
| Longest wait on another shard; on the same shard, while one key sweeps 3 million orders | 23 ms; 101 ms, with no refusal | `chaos giant-sweep` |
| The same while it lists and cancels a million orders | 147 ms; 484 ms, with no refusal | `chaos largest-calls` |
| The same while it floods the venue | 31 ms; 44 ms, with no refusal | `chaos flood --accounts 200000 --resting-orders 1500000` |

## Beside Aeron's echo

`peers/compare --rates 300000 --seconds 25` at `8ae73537`, alternately, on a 32-core AMD EPYC virtual machine. Aeron spins. The target, 0.7 of Aeron's p50 and p99, is missed.

| The three runs, ms | Kestrel | Aeron |
|---|---|---|
| p50 | 0.89; 0.75; 0.72 | 1.06; 0.99; 0.93 |
| p99 | 3.35; 2.17; 2.02 | 2.32; 2.24; 2.03 |
| p99.9 | 6.6; 3.8; 5.6 | 5.4; 6.4; 4.5 |
| Longest gap with `--kill-leader` | 29; 30; 62 | Not run |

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

For 0.7.0, on a quiet 32-core machine with 200,000 accounts and with probes in the code:

| What is measured | Figure | Command |
|---|---|---|
| An uncross of a million orders, until its last report is read; the longest wait of any other request | 1.05 s; 1.25 s, in one run | `bench --workload auction --breaker --seconds 15` |
| Result p99 in a hard market crash | 31; 31; 33 ms | `bench --workload panic --warmup 14 --seconds 11` |

The rest is from before release 0.6.0, on a 32-core AMD EPYC virtual machine, with no refusal or violation. The uncross ran at `ac78996d`,
while other tenants took 153, 1 and 22 s of processor time.

`bench --workload auction --breaker --seconds 20 --check-later` uncrosses a million orders, in about 899,500 trades.

| What is measured | The three runs | Target |
|---|---|---|
| The uncross | 7.7; 5.8; 5.5 s | |
| Longest wait on the same shard | 7.5; 5.3; 5.0 s | |
| Longest wait on another shard | 123; 96; 62 ms | 30 ms: missed |

`bench --workload panic --warmup 14 --seconds 11 --check-later --stages` times a hard market crash. These two runs are at `c11dded7`, and other tenants took 5 and 7 s.

| What is measured | The two runs, ms | Target |
|---|---|---|
| Result p50 | 1.0; 1.3 | |
| Result p99 | 41; 52 | 30 ms: missed |
| The cancels' p99 | 39; 50 | 10 ms: missed |
| Longest gap | 87; 115 | |
| The generator's send lag at p99, which the latencies include | 11; 28 | |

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

Release 0.7.0 ran on busier hosts, where single machines lost up to 60% of their time, and the floor's p50 was 8 to 70 ms. [The journal](where-the-time-goes.md) shows where the time goes.

| Layout | Requests a second | Seconds | Result p50 / p99, ms | Closing checks |
|---|---|---|---|---|
| Small, with a zone cut off for 15 s: a gap of 142 ms. 0.6.0 had 12 / 58 there, and a gap of 214 | 300,000 | 660 | 14 / 64 | Passed |
| Four partitions, eight gateways | 2 million | 60 | 40 / 325 | Passed |
| The same on 120 cores, with a standby, through the loss of a zone and of a partition, and a planned switch. The new site's disks then filled, and it refused orders for 50 s | 2 million | 630 | 33 / 2,509. The median second without a fault had 31 / 134 | Passed |
| The same with 20 million accounts and 2,000 pairs, and no standby or fault | 2 million offered | 240 | Overloaded after 100 s: 1.89 million answered | Passed |
| Small with eight gateways, and 100,000 connections | 300,000 offered | 70 | Overloaded from 225,000 | Not reached |

The largest cluster that has traded had 112 machines. One of 1,000 has only been [simulated](../docs/simulator.md).

In `venue`, all 40 matching processes were live 3.7 s after being killed together, and settlement made up 361 million requests in 29 s. With ten partitions at 3 million a second, the longest gap for a power loss was
271 ms for a funds leader, 241 ms for a gateway and at most 103 ms for the other roles. A leader with a slow link was replaced, and service was normal, within 1.1 s.

## Faults on separate machines

Virtual machines on shared AMD EPYC hosts, with TLS and a round trip of 1 to 3 ms. Each funds member and the sender had 4 cores. Gateways, matching and
settlement shared two more such machines, and in one run matching had six of one core. The load is `bench --dir` at 300,000 a second, with a p50 of 9 to 15 ms.
Each figure is one fault, from [several runs](failover.md#the-runs). With no fault, the longest gap is 20 to 110 ms.

| Fault | Longest gap, ms |
|---|---|
| The funds leader loses power; is cut off | 182 and 173; 200 and 211 |
| With ten partitions at 3 million a second, on other machines, power loss of a leader; a follower; a gateway; the busiest shard | 271; 103; 241; 92 |
| The leader loses power while a follower restarts | 5,200, of which 2,250 came after its process had started again |
| Everything loses power, with all 80 twins on one machine | 18,400. Funds had a leader 5.3 s after its start |

For a [degraded machine](../docs/faults.md#a-degraded-machine), the time until p99 is within twice its usual value, while the fault stays. Nothing was refused.

| Fault | Seconds |
|---|---|
| The leader is cut from the gateways | 0.4; 0.2; 0.8 |
| The leader is cut from the matching machines | At most 0.2 |
| The leader's link is 50 ms slower | 0.7; 0.6. With ten partitions, 0.7 |
| The leader's link is capped at 100 Mbit/s | 0.7. With a successor that had never led, 1.5, about 2.2 and 2.5 |
| The leader's disk does 4 MiB/s, or 20 operations a second | At most 0.2 |
| Sixteen busy loops run on the leader's machine; the leader is stopped for 40 ms in every 80 | 0.5; 0.9 twice |
| A full disk on the leader, a follower, a twin or the spare | At most 0.3 |
| A gateway's link is 50 ms slower; is capped at 100 Mbit/s | 0.6; 0.8. Up to 3.2 where the other gateway's machine also had to do all the matching |
| A follower's or a matching machine's link is 50 ms slower | At most 0.3 |

A flapping link caused one change of leader, and 20 ms more on every link none. A slow link on the leader together with a slow disk on a follower caused
one, and requests stayed slow, since every majority then has a degraded member.

## Peers

[Peers](../peers/README.md) says what each system does, and how to run it. These ran in turn with [release 0.4.0's runs](figures-0.4.0.md) for latency and the highest rate, on a busy host, which disturbed them unequally: Aeron with
`peers/compare --systems aeron --wait spin`, for 15 s at 300,000 a second and for 8 s at steady rates. The load generator is cheaper than 0.2.0's, which is part of any gain against that release.
The *floor* is a C program, kept outside this repository, that passes 40-byte
messages through the same six hops and two syncs, and does no work.

| System | p50 / p99 at 300,000 a second | Highest rate within a p99 of 10 ms |
|---|---|---|
| Kestrel 0.2.0 | 1.50 / 5.39; 4.68 / 19.3; 2.02 / 6.00 ms | Under 500,000 a second, where its p99 was 35 ms |
| Aeron Cluster, spinning, which only echoes | 1.02 / 2.60; 4.18 / 18.0; 1.81 / 5.72 ms | 1.3 million a second, with a p99 of 8.3 ms. At 2 million it was 22 ms |
| The floor | 1.00 / 1.54; 1.23 / 2.11; 1.18 / 1.81 ms | |

## Settlement

`verify/bench/time-settlement SCRATCH WORKLOAD RATE` makes the logs of a run, and times settlement's machine on them. On one thread of an idle 32-core EPYC virtual machine:

| Workload and rate | Time | Input |
|---|---|---|
| `default 300000` | 14 ns a request | 1.4 bytes a request |
| `heavy-trading 100000` | 430 ns a trade | 39 bytes a trade |

A whole process, replaying such logs on a busy host, took 1.1 to 1.4 million trades a second, and 0.9 million on two cores. Under the default traffic a twin
uses 0.15 of a core at 300,000 a second, and 0.2 to 0.25 at 600,000. [The journal](settlement-sees-less.md) has each run.
