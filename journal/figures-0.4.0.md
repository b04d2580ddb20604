# Figures of 0.4.0

The last timed runs of the release's code, and a verdict for each target. *Old* is 0.2.0, `cb4fad6`. Each of the four groups had a fresh 32-core AMD EPYC (Zen 3) virtual
machine, on a host shared with other tenants. *Wait* is how many seconds its cores waited for the host's, start-up and checks included; under 10 is *quiet*.
Latencies are p50 / p99 / p99.9 / maximum from send to result, in ms. The four commits differ in one fix to the opening of segments.

The targets ask for 60 s, and all runs but one are shorter. A *short* run was stopped before its closing checks, so its answers were not checked. Every other run that ended had no violation.
No run was repeated for a better figure, and no limit is scaled by the floor. The load generator [also got cheaper](path-cost.md) in this release, which is part of any gain against the old code.

## Verdicts

A miss on a disturbed host counts as a miss.

| | Must | Found | Verdict |
|---|---|---|---|
| T1 | Aeron's p99 | Lower in three rounds of three, but on a disturbed host, where Aeron waited longer for cores in two. A quiet host gave 2.2 ms, and Aeron had 1.9 to 3.6 on [another](figures-0.3.0.md) | **Not shown** |
| T2 | p99 3 ms; p99.9 6 ms | 36.7; 49.6, on a disturbed host | **Missed** |
| T3 | Aeron's rate, and three times the old | 1 million, for 60 s and checked. Aeron held 1.3 million. The old code failed at 500,000, and was not tried lower | **Missed** |
| T4 | One pair 1.2 million; one account 400,000; 500,000 trades | Overloaded at 800,000; p99 4.8 ms in a short run; overloaded below 300,000 trades | **Missed**; met; **missed** |
| T5 | p99 5 ms; resumed in 2 s | The longest gap was 1.7 s, but the slowest result took 3.1 s | Not measured; **missed** |
| T6 | p99 4 ms | Reads 5.3 and 6.1, reuse 4.9 and 5.5. Taking feedback sooner while a client waits (kept) gave 4.08 and 4.05, in one run | **Missed** |
| T7 | Killed 60 ms; paused 200 ms | Leader killed: 30, 38 and 26 ms ([failover](failover.md)) | Met for the leader. Other victims and pauses not measured on an idle host |
| T8 | 2 ms | 1.3 ms ([restart cost](restart-cost.md#figures), as are the next three) | Met |
| T9 | 5 s | 4.6 s | Met |
| T10 | 5 s; 5 s; 15 s | 4.5; 3.0; 8.0 s. A funds member with 3 million open orders once took 6.5 | Met |
| T12 | 2 GiB; 1 GiB; 300 MiB | 1,779; 525; 172 MiB | Met |
| T11 | 180 s | 360.6 million drained in 45.7 s, with no refusal and 2.1 GiB at most: [the run](#the-full-settlement-lag-t11) | Met |
| T13 | 1.3 times the floor | Met on one set of machines of four ([scaling out](scaling-out.md), as are T14, T16 and T17) | **Missed** |
| T14 | Twice the floor | 1.87 and 1.82 times | Met |
| T15 | 300 ms | At most 271 ms for one machine's power loss or cut ([failover](failover.md#the-runs)) | Met |
| T16 | 10 s; 300 s | 3.7 s; 29 s | Met |
| T17 | 6 million a second | 5 million | **Missed** |
| T18 | p99 5 ms; 10 ms; 100 ms, and 25 for cancels | Ordinary 4.5; listing 5.8; crash 10.0, and its cancels 10.0 | Met. Tight funds, a deep book and `listing-capped` not measured here |
| T19 | No election; 100 ms; 1 s | Other shards wait 23 ms in `giant-sweep`, 147 in `largest-calls` and 1,521 in `fan-out`; the same shard at most 635 ([bounded work](bounded-work.md#pieces-are-not-enough)) | **Missed** for other shards |
| T20 | 2 s | Mostly under 1 s, but up to 2.5 with a successor that had never led, and 3.2 for a gateway ([failover](failover.md#the-runs)) | Met in most runs, **missed** in some |
| T21 | 60% of the old | 85% | **Missed** |

Time also ran out before `chaos hot-pair`, and before FIX, WebSocket and HTTP at any rate.

## A first look

At `f133c436`, on a quiet host.

| `./kestrel bench ...` | Seed | Latency | Other figures | Wait |
|---|---|---|---|---|
| `--stages --seconds 12`, short | 33236545 | 0.91 / 2.22 | Around the p99: deciding 0.56, committing 0.98, matching 0.37, reporting 0.23 | 2.1 |
| `--workload crash --warmup 0 --seconds 25` | 557545524 | 1.05 / 9.97 / 13.1 / 17.5 | Cancels' p99 10.0; no refusal | 0.4 |
| `--workload reads --seconds 15` | 733191138 | 0.84 / 2.01 / 5.2 / 16.1 | Reads 1.82 / 5.26, reuse 1.80 / 4.91 | 0.2 |

## Latency at 300,000 a second (T1)

At `953f2f56`, on a **disturbed** host, in this order. Kestrel ran `bench --seconds 15`, with no refusal, and Aeron `peers/compare --systems aeron --rates 300000 --wait spin --warmup 10 --seconds 15`.
The floor ran for 5 s after each round, and had a p50 / p99 of 1.00 / 1.54, 1.23 / 2.11 and 1.18 / 1.81.

| System | Seed | Latency | Cancels' p99 | Wait |
|---|---|---|---|---|
| Old | 375618882 | 1.50 / 5.39 / 8.02 / 9.8 | 5.40 | 6 |
| New | 431240337 | 1.06 / 2.51 / 4.84 / 12.4 | 2.51 | 5 |
| Aeron | 819415752 | 1.02 / 2.60 / 5.44 / 10.7 | | 30 |
| Old | 494275936 | 4.68 / 19.3 / 33.1 / 55.6 | 19.3 | 131 |
| New | 613480312 | 0.98 / 3.56 / 6.57 / 11.3 | 3.57 | 111 |
| Aeron | 945805067 | 4.18 / 17.97 / 30.8 / 36.3 | | 57 |
| Old | 628065965 | 2.02 / 6.00 / 8.31 / 12.4 | 6.00 | 51 |
| New | 372629593 | 1.07 / 4.24 / 6.06 / 8.5 | 4.24 | 14 |
| Aeron | 1641579 | 1.81 / 5.72 / 8.16 / 11.9 | | 61 |

## The highest rate (T3), and overload

`bench --workload steady --ramp --check-later --rate R`, in short runs of 10 or 12 s unless a row says otherwise. Aeron ran with `--arrivals steady --warmup 8 --seconds 8`.
Host 1 is that of the first look, host 2 that of T1, and host 4 ran `424c75bf`. The *variant* leaves takers of a few lots out of the pacing of sweeps.

| Host | System | Offered | Answered | Seed | p50 / p99 | Refusals | Longest gap | Cores | Wait |
|---|---|---|---|---|---|---|---|---|---|
| 1 | New | 1,000,000 | 999,732 | 892411221 | 1.5 / 4.8 | 0 | 14 | 12.6 | 0.4 |
| 1 | New | 1,400,000 | 1,048,398 | 755043488 | 2,261 / 3,432 | 0 | 1,185 | 11.4 | 1.1 |
| 2 | New | 1,200,000 | 1,116,096 | 659827088 | 232 / 775 | 0 | 97 | 12.3 | 7 |
| 2 | New | 1,100,000 | 592,105 | 294871501 | 4,862 / 11,313 | 250,274 | 1,588 | 9.4 | 28 |
| 2 | Old | 600,000 | 599,397 | 591193062 | 38 / 133 | 0 | 65 | 8.4 | 13 |
| 2 | Old | 500,000 | 499,976 | 583641398 | 3.6 / 35 | 0 | 40 | 10.8 | 12 |
| 2 | Aeron | 2,000,000 | 1,999,929 | 357305277 | 6.7 / 22 | | 13 | | 21 |
| 2 | Aeron | 1,300,000 | 1,299,050 | 986143582 | 2.9 / 8.3 | | 10 | | 32 |
| 2 | New, 60 s, checked | 1,000,000 | 999,846 | 712285841 | 1.55 / 8.43 / 16.2 / 35.5 | 0 | 35 | | 83 |
| 4 | New | 1,300,000 | 617,192 | 136981180 | 8,135 / 17,269 | 548,185 | 178 | 8.6 | 1 |
| 4 | Variant | 1,300,000 | 1,224,621 | 137109134 | 508 / 922 | 0 | 90 | 13.2 | 1 |
| 4 | New | 1,300,000 | 839,055 | 68203650 | 3,135 / 8,815 | 716,518 | 124 | 8.9 | 1 |
| 4 | Variant | 1,300,000 | 837,090 | 263270261 | 4,264 / 9,413 | 902,594 | 107 | 9.0 | 1 |

**Overload can cost half of the rate, on a quiet host too**, and the variant does not cure it. The four runs that collapsed are the four with refusals. In them the cluster used
fewer cores, and the p99 of the send lag was 4 to 10 s. Whether the cluster, the client library or the generator is at fault is not known.

## Processor time (T21)

On host 2, in this order: `up --set own_cores=0`, then a short `bench --rate 600000 --seconds 10`. Cores are the user and system time of the cluster's 11 processes over 8 s. The six runs waited 24 s, 18 of them in the first.

| System | Seed | Cores | p50 / p99 |
|---|---|---|---|
| Old | 836260470 | 8.65 | 2.8 / 18.3 |
| New | 454760674 | 7.30 | 2.4 / 6.5 |
| Old | 274429705 | 8.64 | 3.2 / 24.4 |
| New | 596989037 | 7.34 | 2.4 / 6.3 |
| Old | 917971596 | 8.32 | 12.3 / 122, with 274,441 refusals |
| New | 898652031 | 7.47 | 2.4 / 6.7 |

## Other layouts, workloads and faults

All with `--check-later`. Host 3 ran `dc0ef6c4`. The second design for reads takes feedback sooner while a client waits for it. Refusals are named where there were any.

| Host | `./kestrel ...` | Seed | Latency | Other figures | Wait |
|---|---|---|---|---|---|
| 3 | `bench --workload reads --seconds 10`, second design | Not kept | | Cut off by a limit of 90 s during its audit, so the figures were lost | 262 |
| 3 | The same, first design | 943917170 | 1.04 / 2.59 / 4.99 / 12.3 | Reads 2.14 / 6.11, reuse 2.15 / 5.48 | 2.7 |
| 3 | The same, second design | 105397925 | 1.04 / 2.52 / 4.81 / 10.2 | Reads 2.07 / 4.08, reuse 2.12 / 4.05 | 3.5 |
| 3 | `bench --layout venue --seconds 10` | 327019531 | 6.5 / 36.7 / 49.6 / 66.8 | | 201 |
| 3 | `bench --workload one-pair --ramp --rate 800000 --seconds 8`, short | 587491687 | 332 / 694 | 758,034 answered a second | 60 |
| 3 | The same with `one-account` at 400,000 | 24787952 | 1.19 / 4.82 | | 357 |
| 3 | The same with `heavy-trading` at 600,000 | 934322611 | 571 / 1,751 | 506,605 answered a second, where 0.3.0 had 557,000 on another host | 9 |
| 4 | `chaos kill-gateway --workload many-connections` | 103311259 | 3.9 / 1,683 / 2,609 / 3,102 | Longest gap 1,696 ms; 9,306 reconnects, where about 5,000 were expected | 0.9 |
| 4 | `chaos add-partition` | 650967882 | 1.27 / 132 / 537 / 835 | Pause 571 ms, with 544,757 refusals; the others' longest wait 46 ms; the command 15.6 s. p99 2.2 before and 3.0 after | 3.3 |
| 4 | `bench --warmup 0 --seconds 8` | 195414958 | 0.97 / 4.51 / 7.61 / 9.7 | Cancels' p99 3.3 | 1 |
| 4 | The same with `--workload listing` | 523653393 | 1.09 / 5.78 / 8.82 / 14.9 | Cancels' p99 4.1 | 3 |

## The full settlement lag (T11)

`chaos settlement-lag` at `b99ac88f`, seed 280434993, on a 32-core Zen 5. It drained 360,637,647 requests in 45.7 s, refused nothing, and had no violation in 379 million checked requests. No process held more
than 2.24 GB of disk, and funds peaked at 1,457 MiB. The result p99 was 3.5 ms before, 7.3 in the lag and 36.8 in the drain. Tests ran on the same host for the second half of the lag and all of the drain,
so those latencies decide nothing.
