# Figures of 0.2.0 and before

The manual of 0.2.0 gave these figures, with their targets and verdicts. They do not describe later code: [Benchmarks](../docs/benchmarks.md) does.

## On one host

The goal for the default p99 is met. Those for the highest rate, for spinning and for reads are **missed**. T1 to T12 ran on two kinds of otherwise idle 32-core
AMD EPYC virtual machine, with one virtual disk shared by the cluster, the load generator and the checker: *Zen 5*, and *Zen 3*, which takes about twice
as long for a request. T13 to T17 ran on small virtual machines; their figures, hardware and commands stand in [Machines](#on-several-machines).

Unless the command says otherwise, the load is 300,000 messages a second over 2 million accounts, for 60 s after 10 s of warm-up. Latencies are
p50 / p99 / p99.9 from send to result, in ms. A row is a single run unless it shows more, and no run reported a violation. The code is `a99904b`, or
within a few commits of it. [Chaos](../verify/bench/chaos.md#the-failures-of-scale) defines the figures of T8 to T12, which use `venue`.

`HIGH` stands for `bench --workload steady --ramp --check-later --seconds 15`, with 12 to 16 s of warm-up.

| | What is measured | Goal | Figure | Verdict | `./kestrel ...` | Host |
|---|---|---|---|---|---|---|
| T1 | Latency, `small` | p99 2 ms | 0.52 / 1.61 / 2.3; 0.61 / 1.97 / 3.2; 0.56 / 1.79 / 6.0. The p99 is 1.5 to 2.1 times the floor's. A run of 20 s had 2.12 | Met, narrowly | `bench` | Zen 5 |
| T1 | The same | The same | p50 1.1 to 1.4; p99 3.5 to 5.0, in six runs | **Missed** | `bench --seconds 20` | Zen 3 |
| T1 | Spinning | Aeron's p99 | 0.64 / 2.10 / 3.2; 0.60 / 1.99 / 3.0. That is 1.5 times Aeron's p99, with a lower p50 | **Missed** | `peers/compare --systems kestrel,aeron --rates 300000 --wait spin --warmup 10 --seconds 20` | Zen 5 |
| T2 | Latency, `venue` | p99 5 ms; p99.9 15 ms | 1.0 / 3.2 / 5.4 | Met | `bench --layout venue --warmup 20` | Zen 5 |
| T3 | Highest rate within a p99 of 10 ms | Twice Aeron's | 1,000,000/s, at 1.6 / 8.3 / 12.9: a third of Aeron's at best. 1,250,000/s has a p99 of 20 | **Missed** | `HIGH --rate R --threads 2` | Zen 5 |
| T3 | With three partitions | The same | 2,000,000/s at 3.4 / 33 / 49 | **Missed** | `HIGH --rate 2000000 --partitions 3 --matching 4 --gateways 3 --threads 6` | Zen 5 |
| T4 | One pair at 600,000/s | p99 10 ms | 0.7 / 3.3 / 4.8 | Met | `bench --workload one-pair --rate 600000 --seconds 20` | Zen 5 |
| T4 | One account at 100,000/s | p99 10 ms | 0.5 / 1.3 / 3.6 | Met | `bench --workload one-account --rate 100000 --seconds 10` | Zen 5 |
| T4 | 250,000 trades a second | p99 10 ms | 257,000 at 2.4 / 12.4 / 16.6. One partition is overloaded by that, with a p99 of 9.5 s | **Missed** | `bench --workload heavy-trading --rate 520000 --partitions 2 --ramp --seconds 15` | Zen 5 |
| T5 | 10,000 connections | p99 10 ms | 1.1 / 6.6 / 17.4 | Met | `bench --workload many-connections --seconds 20` | Zen 5 |
| T5 | All resumed after a gateway dies | 5 s | The slowest result took 2.8 s, and the longest gap was 1.9 s | Met, judged by results; logons were not timed | `chaos kill-gateway --workload many-connections` | Zen 3 |
| T6 | A balance read; reuse of freed money | p99 5 ms | 1.7 / 6.4 / 7.9; 1.7 / 5.9 / 7.7 | **Missed** | `bench --workload reads --seconds 30` | Zen 5 |
| T7 | Longest gap after a kill: the funds leader; a follower; matching; a gateway; settlement | 200 ms | 70; 33; 17; 61; 12 ms | Met | `chaos kill-VICTIM` | Zen 3 |
| T7 | After a pause: the funds leader; a follower; matching; a gateway | 400 ms | 232; 57; 51; 136 ms | Met; cuts are measured only as T15 | `chaos pause-VICTIM` | Zen 3 |
| T8 | Longest stop of matching for a snapshot of 3 million orders | 2 ms | 1.5, 1.7, 1.6 and 26 ms, by the wall clock; the clients' slowest result took 22 to 51 ms | Met in three runs of four | `chaos snapshot-stall` | Zen 3 |
| T8 | The same for any snapshot, start-up included: matching; funds; settlement | 2 ms | 3 to 29; 2.8; 11.9 ms | **Missed** | The same | Zen 3 |
| T9 | All 40 matching processes killed and started together | 5 s | 4.5 s; on Zen 3, 5.7 and 8.5 s | Met; **missed** on Zen 3 | `chaos replay-storm` | Zen 5 |
| T9 | The same with every newest snapshot damaged | 15 s | 6.5 s | Met | `chaos replay-storm-corrupt` | Zen 3 |
| T9 | Live p99 while one twin of each shard restarts, which took 3.4 s | Twice the usual | 16.7 ms against 3.5 | **Missed** | `chaos replay-storm-one-twin` | Zen 5 |
| T10 | Restart of a funds member; of settlement; of the whole cluster | 5 s; 5 s; 15 s | 6.0 s; 4.3 s; 14.3 s | **Missed**; met; met | `chaos restart-times` | Zen 5 |
| T11 | Draining a settlement lag of 360 million requests | 180 s | 81 s. No refusal in 386 million requests; longest gap 104 ms; no process held over 2.2 GiB | Met | `chaos settlement-lag` | Zen 5, shared with other tests |
| T12 | Peak memory with 3 million resting orders: a funds member; the deep shard's process; other matching | 2 GiB; 1 GiB; 300 MiB | 1,700; 406; 184 MiB, before the final listings and audit | Met | The storms | Zen 5 |
| T13 | p50 and p99 against the floor's, small layout | 1.3 and 1.3 times | [Latency](#latency) | Met in the last two runs; p99 **missed** in three of the four before | | |
| T14 | The same with a machine for each shard | 2 and 2 times | [Latency](#latency) | Met | | |
| T15 | Longest gap when a machine loses power, is cut off or is destroyed | 750 ms | [Faults](#faults) | Met | | |
| T16 | T9 and T11 with a machine for each shard | 10 s; 300 s | [Recovery](#recovery) | Met by 0.1.0; not measured again | | |
| T17 | Highest rate within a p99 of 100 ms, by adding machines | 3 million a second | [Rate](#rate) | Met by 0.1.0 on one set of machines, and **missed** on two slower sets | | |
| | `deposit` of 10 million rows; `balances` of 2 million accounts | 10 s each | 10.2 s; 2.8 s | **Missed**; met | `verify/bench/time-commands SCRATCH transfers` | Zen 5 |
| | `send` of 20 million rows | 300,000/s | 299,955 a second, with a p99 of 1.0 s | Met | `verify/bench/time-commands SCRATCH send` | Zen 5, busy |
| | p99 of `quiet-pair`; `sweeps`; `cancel-waves`; `last-unit`; `--rate 1000` | | 3.7; 4.5; 15.6; 9.6; 3.6 | No refusal | `bench --accounts 200000 --seconds 10 --workload W` | Zen 3 |
| | Twice the highest rate for 5 s | Refuses, answers and recovers | 1.1 million results a second; a refusal's p50 is 0.16 ms and its p99 520 ms; calm 0.57 s after the end | The first refusals come only after 0.5 s | `chaos overload --surge 6 --outage 5 --check-later --accounts 200000` | Zen 3 |

`peers/compare` and `verify/bench/time-commands` are scripts of their own. [The journal](baseline-comparison.md) has the seeds, and the
comparison with the baseline.

### Peers

[Peers](../peers/README.md) says what each system does and how to run it. These ran on the Zen 5 machine: the floor straight after each run of T1, and Aeron's first row beside
the spinning ones. The rates are steady runs of 8 s, and no higher one was tried.

| | p50 / p99 at 300,000/s, ms | p99 at 2 and 3 million a second, ms |
|---|---|---|
| Floor: a C program with six blocking hops, two syncs and no work; steady, 5 s, three runs | 0.58–0.76 / 0.86–1.07 | |
| Aeron Cluster, a bare echo, spinning; bursty, two runs | 0.65–0.68 / 1.36–1.40 | 2.0; 7.1 |
| exchange-core, with no network or replica, spinning | | 0.8; 1.1 |

## On several machines

All are measured, except [the last table](#1000-machines-simulated). The machines are virtual, on shared AMD EPYC hosts, with
4 GiB a core and 8 GiB disks. Their traffic passes through a tunnel that uses their own cores, with a round trip of 1 to
3 ms. Speeds vary up to twofold between machines and from hour to hour, which decides whether some targets are met. Each
figure is one run, with TLS and 2 million accounts, from machines that are never faulted:

```sh
./kestrel bench --dir k --seconds 60 --generators 1 --listen HOST:PORT    # 300,000 a second, the independent checker
```

| Layout | `init --test --hosts ...` and | Machines, one for each process | Suits |
|---|---|---|---|
| Small | | 11 of 4 cores | Up to about 600,000 requests a second, with the least latency |
| Venue | `--layout venue` | 40 of 2 or 4 cores for matching, and 8 of 4 | Books that need more memory or disk |
| K partitions | `--partitions K --gateways K --matching 2K --set cache_bytes=33554432` | 6K + 3 of 4 cores | About 300,000 a second for each partition, up to ten |
| Relayed | `--partitions 2 --gateways 4 --matching 176 --shards 87` | 170 of 1 core and 6 of 2 for matching, 14 relays of 3, 12 of 4, and a spare | Very many shards |

### Latency

The floor is a C program that passes 40-byte messages through the same six hops and two syncs, on the same machines, with
no work, no TLS and no bursts, sending each millisecond. It ran for 20 seconds just before. The code is `a99904b`. In the venue
layout, 37 of the matching machines had 2 cores.

| Send to result, ms | p50 | p99 | p99.9 | Maximum | Floor p50 / p99 | Ratio | Target |
|---|---|---|---|---|---|---|---|
| Small | 4.5 | 8.1 | 10.9 | 17.3 | 4.5 / 8.1 | 1.01 / 1.00 | 1.3 / 1.3 |
| Small, on a second set of machines | 4.1 | 9.0 | 13.0 | 22.9 | 4.7 / 7.3 | 0.87 / 1.23 | 1.3 / 1.3 |
| Venue | 5.9 | 10.5 | 13.6 | 22.8 | 4.1 / 5.7 | 1.44 / 1.83 | 2 / 2 |

These meet the targets, but the small layout's p99 does not do so reliably: it **missed** in three of four
[earlier runs](small-machines.md#beside-a-quieter-floor), at 1.4, 1.4 and 3.3 times the floor's. The aims for p99 are **missed**.

### Faults

Small layout at `6b71b11`, in one run of `--seconds 490 --chaos-checks` with `--set replace_twin_ms=20000`. Power loss drops unsynced
writes. The checker and the audit found no violation in 149 million requests and 423,000 reads. Each figure is the longest gap in the
five seconds around its fault; with no fault that is 10 to 50 ms. The target for one machine is 750 ms. The aim of 300 ms is
**missed** for a destroyed leader.

| Longest gap, ms | Funds leader | Follower | Matching | Settlement | Gateway |
|---|---|---|---|---|---|
| Power loss | 194 | 57 | 65 | 14, for both | 156 |
| Cut off | 205 | 21 | 61 | 20 | 270 |
| Paused | 186 | | 54 | | 257 |
| Destroyed | 337 | | 51 | 21 | 243 |

| Fault | Longest gap |
|---|---|
| What the leader sends is lost | 185 ms |
| The leader and a gateway are cut from the other two members | 648 ms |
| Every matching machine loses power, for 2 s | 4.8 s |
| The whole cluster loses power, for about 2 s | 8.3 s |

Nearly the same faults struck a second cluster under `--door all`, sent and checked from one machine of 8 cores: no violation in 148
million requests. After the whole cluster's power loss its gap was 12.3 s, and requests were refused for a further minute, as the
[doors' limit](../docs/controls.md#once) leaves these machines little room to catch up.

### Recovery

This section and those after it were measured on release 0.1.0, and not again.

Venue layout, in one run of `--seconds 1350 --chaos-checks --resting-orders 3000000`, with no violation in 411 million
requests and a p99 of 31 ms.

| | Result | Target | Aim |
|---|---|---|---|
| All 40 matching processes killed and started together: the last shard is live after | 3.9 s | 10 s | 3 s, **missed** |
| Settlement stopped for 20 minutes, or 360 million requests: one twin has caught up after | 219 s | 300 s | 120 s, **missed** |
| The fullest disk, 80 seconds before settlement returned | 1.9 GiB | 8 GiB | |

The load ended 149 s into the catching up. Had it gone on, the rates imply about 230 s.

### Rate

The target is 3 million a second within a p99 of 100 ms. It was met on one set of machines, and **missed** on two slower
sets. The aim of 10 million is **missed**. Runs with partitions had up to ten generators of 4 cores.

| Partitions | Machines | Offered a second | Seconds | p50 / p99, ms | Busiest threads, % of a core |
|---|---|---|---|---|---|
| 1 | 11 | 600,000 | 15 | 15 / 57 | |
| 1 | 11 | 750,000 | 15 | 20 / 165 | The leader, 93 |
| 3 | 23 | 1,100,000 | 15 | 10 / 25 | Leaders, 70 to 74 |
| 5 | 33 | 2,000,000 | 20 | 16 / 38 | A leader, 75 |
| 10 | 63 | **3,000,000** | 60 | **14 / 54** | Settlement, 92; a market maker's sender, 85; a leader, 73; the first shard, 55 |
| 10 | 63 | 3,500,000 | 20 | 18 / 51 | |
| 10 | 63 | 4,000,000 | 15 | 20 / 325 | Settlement, 94; a market maker's sender, 92. Leaders refused orders |
| 10 | 63, slower; two sets | 3,000,000 | 60 | 33 / 146 and 34 / 139 | |

Only the run in bold went on to its closing checks: no violation in 210 million requests, and settlement had caught up 30 ms
after the last.

Three limits meet at about 4 million, and more machines lift none of them. Settlement is one thread. Each of ten market
makers sends 7% of the traffic from one thread to one leader. The busiest pair has a fifth of it on one thread.

### 203 machines

The relayed layout carried 300,000 requests a second for 610 seconds, with `--chaos-checks`, through 43 random faults, one at
a time: power loss on every role, funds members and relays cut off, matching machines paused, and one destroyed.

| | |
|---|---|
| Violations, in 189 million requests and 493,000 reads | None; and no request was refused |
| Result p50 / p99 / p99.9, faults included | 23 / 53 / 310 ms |
| Longest gap | 514 ms |
| Packets a second, in / out, with TCP's acknowledgements | A leader 10,300 / 9,000; a follower 5,500 / 8,400; a relay 14,600 / 12,800 |

### 1,000 machines, simulated

`./kestrel sim --machines 1000 --seed 2` keeps every promise through 24 faults, in 6 minutes of one core. It paces links as
real machines do, but its load is only about 200 requests a second, so these are mostly heartbeats and progress marks. It
does not model CPU. Its packets were not compared with a real cluster of the same shape. Two more seeds are [kept as a test](../docs/simulator.md).

| The busiest machine of each role | Machines | Packets a second, in / out | Peers |
|---|---|---|---|
| Funds | 6 | 9,100 / 7,200 | 43 |
| Gateway | 2 | 5,900 / 3,100 | 42 |
| Settlement | 2 | 5,400 / 2,300 | 39 |
| Relay | 32 | 9,700 / 8,300 | 70 |
| Matching | 957 | 300 / 320 | 4 |

## FIX

`./kestrel bench --door fix --gateways 1 --accounts 200000 --seconds S`, on idle virtual machines with 32 AMD EPYC
cores that also run the load generator. The layout is `small`, with four sessions on loopback without TLS. The goal, 100,000 messages a
second within a p99 of 10 ms, is met on the faster machine and **missed** on the slower.

| At 100,000 a second | Result p50 | Result p99 |
|---|---|---|
| Zen 5, one run of 15 s | 1.8 ms | 8.2 ms |
| Zen 3, three runs of 10 s | 3.8, 3.3, 3.2 ms | 17.5, 12.3, 12.2 ms |

A new order's first report waits for three commits of the funds log: the session's note of the order, the order, and the report. A session uses one thread, and a gateway has up to six.

## HTTP and WebSocket

`./kestrel bench --door D --gateways 1 --accounts 200000 --seconds 15`, once each, on an idle virtual machine with 32
AMD EPYC (Zen 5) cores that also runs the load generator. The layout is `small`, on loopback without TLS. Both meet the goal, a p99 of 10 ms.

| Door | Messages a second | Result p50 | Result p99 | Client |
|---|---|---|---|---|
| `websocket` | 100,000 | 0.9 ms | 3.9 ms | Four streams, which batch what is due at one moment |
| `http` | 20,000 | 0.8 ms | 5.5 ms | Up to 512 connections with one request in flight each; results by stream |

A gateway's first HTTP request takes 130 to 170 ms, since it loads the door.

## Ten times the usual size

Five assets an account with random amounts, and all orders on one pair, loaded by `deposit` and `send` into `small`. Two funds members and one
settlement twin ran. The host was crowded, so a restart, with no traffic, is given in processor time over all threads.

| | 2 million accounts, 3 million orders | 20 million, 30 million |
|---|---|---|
| Funds: peak memory; snapshot; restart | 1,608 MiB; 189 MB; 10.4 s | 12,384 MiB; 1,815 MB; 44 s |
| Settlement | 819 MiB; 97 MB; 10.0 s | 6,461 MiB; 974 MB; 17 s |
| The process with the deep shard | 422 MiB; 61 MB; 4.4 s | 2,579 MiB; 611 MB; 12 s |

Beyond a further million accounts and 2 million orders, deposits that open an account, and orders, were refused as `at_capacity`.
That refusal may be retried, so `deposit` and `send` report it only when their timeouts end.

## Monitoring

Medians of the 40 matching processes of an idle `venue`, on 15 busy cores, from `/proc` and `curl`:

| | |
|---|---|
| Processor time of the metrics thread at start | 2.8 ms |
| Memory added by the first scrape; by 20 more | 0.75 MiB; 0.04 MiB |
| The first scrape; later ones | 55 ms; 3 ms |

At 300,000 messages a second on `small`, on a quiet 32-core virtual machine, three 60-second runs of `bench` each way, in
turn. Watching was `curl` making the console's requests each second, the busiest pair's book included, and scraping every
process every five. The medians differ by less than runs do.

| Result latency in ms, median (range) | p50 | p99 | p99.9 |
|---|---|---|---|
| Unwatched | 1.43 (1.40–1.59) | 4.6 (4.4–5.1) | 10.4 (9.8–11.5) |
| Watched | 1.49 (1.34–1.56) | 4.8 (4.1–5.1) | 11.0 (10.3–14.0) |

## Runbooks

These are single runs on loopback, in the small layout, on 15 cores that other work kept more than three times oversubscribed,
under `kestrel bench --dir D --chaos-checks --rate 50000` with 2 million accounts. None has been repeated on separate machines.

| Procedure | Took | Refused | Longest gap |
|---|---|---|---|
| `backup`, of 233 MB | 7.5 s | 0 | 0.2 s |
| `restart` of 11 processes | 84 s | 0 | 0.4 s |
| `process add`, then `shard move` of the busiest shard | 9 s, 14 s | 0 | 0.2 s |
| `partition add` | 43 s | All, in the pause | 27 s, nearly all of it before the restarted cluster was live |
| `restore`, then `up` | 7 s, 21 s | | |

## The ledger's index and the audit

With 102 million trades among 2 million accounts, the ledger takes 4.2 GB and the index 610 MB. `verify/bench/time-commands SCRATCH transfers fill search`
makes such a ledger and times the commands. On a 32-core host with other work, a search took 60 to 170 ms. With the JVM's
start, `statement` took 0.6 to 1.0 s, and `history`, which also reads the logs, 1.1 to 1.4 s, against a goal of 1 s for each.

With 10 million balances the audit took 20 to 30 seconds on a busy 32-core host.
