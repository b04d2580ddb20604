# What the fixes for 0.6.0 cost

`./kestrel bench --rate 300000 --seconds 15`, alternately, three times each. No run had a refusal or a violation.

| | Result p50, µs | Result p99, ms |
|---|---|---|
| `a553feb1` | 968, 934, 978 | 2.85, 2.76, 3.04 |
| With the first fixes, at about `a28bc4d7` | 903, 984, 916 | 2.38, 3.14, 2.28 |

The differences are within the runs' spread. What a fix costs in availability is in [its own file](bugs).

## Later fixes

`a553feb1` and `f41427f1` alternately, three times each. `bench` had no refusal or violation.

| | `a553feb1` | `f41427f1` | Command |
|---|---|---|---|
| Result p50, µs | 912, 815, 909 | 1,038, 784, 832 | `bench --rate 300000 --seconds 15` |
| Result p99, ms | 3.06, 2.19, 2.56 | 4.03, 2.43, 2.12 | |
| Recovery, s | 5.57, 6.30, 5.99 | 5.40, 6.65, 5.96 | `chaos replay-storm` |

## The release

`a553feb1` and `d14b0349`, which is 0.6.0 but for its last fixes, alternately, three times each, on an otherwise idle 32-core virtual machine (AMD EPYC, Zen 3). Every run passed, with no violation.
Each round ran the three commands below. Other tenants kept the cores waiting for 53, 7 and 2 s in the rounds of `a553feb1`, and for 15, 55 and 1 s in those of 0.6.0.

| | `a553feb1` | 0.6.0 |
|---|---|---|
| **`bench --rate 300000 --seconds 15`** | | |
| Seed | 799542392, 608235562, 961968463 | 186963001, 343250739, 448630117 |
| Answered a second | 300,011; 299,599; 300,106 | 299,780; 300,183; 299,820 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Result p50, µs | 891, 724, 793 | 833, 778, 803 |
| p99, ms | 2.41, 2.22, 2.24 | 2.14, 1.90, 1.99 |
| p99.9, ms | 5.1, 5.3, 5.2 | 4.7, 5.6, 4.8 |
| Longest gap, ms | 10.4, 12.2, 10.5 | 9.7, 13.4, 9.4 |
| **`chaos kill-funds-leader --warmup 5`** | | |
| Seed | 324953418, 777919203, 971021984 | 94262522, 298591937, 212090812 |
| Answered a second | 300,106; 300,154; 299,569 | 299,803; 299,743; 299,894 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Result p50, µs | 948, 887, 935 | 1,193, 975, 917 |
| p99, ms | 4.9, 3.7, 4.4 | 6.3, 4.9, 5.3 |
| p99.9, ms | 10.2, 14.3, 17.2 | 26.2, 16.5, 13.6 |
| Longest gap, ms | 20.8, 27.5, 22.8 | 31.3, 29.9, 23.0 |
| **`chaos replay-storm`** | | |
| Seed | 821855592, 596408209, 580140737 | 984502225, 599556646, 754643700 |
| Answered a second | 270,250; 268,597; 263,005 | 267,931; 272,186; 271,577 |
| Refusals, which the scenario expects, in millions | 4.86, 4.16, 3.82 | 4.00, 3.97, 3.89 |
| Result p50, ms | 4.1, 2.7, 3.6 | 2.8, 3.7, 2.0 |
| p99, s | 4.64, 4.41, 3.85 | 4.47, 4.46, 3.91 |
| p99.9, s | 6.10, 5.63, 4.78 | 5.68, 5.96, 5.13 |
| Longest gap, s | 6.21, 5.72, 4.82 | 5.76, 6.04, 5.18 |
| Recovery, s | 6.45, 6.00, 5.40 | 5.84, 6.12, 5.31 |

The fixes cost nothing that shows in plain traffic or in the recovery. A leader's kill may cost more: the median gap went from 23 to 30 ms, and that run's p99 from 4.4 to 5.3 ms.
Both medians lie above the range of `a553feb1`, but the ranges overlap, and three runs do not settle it. The recovery of both commits is slower than the 4.6 s of the one run in 0.4.0's figures, which was not repeated here.

### A high rate, and snapshots

The same commits alternately, on another such machine, also a Zen 3. Every run passed, with no refusal or violation. No higher rate was tried.
The third `snapshot-stall` of `a553feb1` was left out for lack of time. Other tenants kept the cores waiting for 68, 11 and 1 s in the rounds of `a553feb1`, and for 15, 11 and 7 s in those of 0.6.0.

| | `a553feb1` | 0.6.0 |
|---|---|---|
| **`bench --workload steady --ramp --check-later --rate 800000 --seconds 60`** | | |
| Seed | 330378217, 160534228, 36729325 | 549504462, 490395057, 845538889 |
| Answered a second | 800,137; 799,840; 799,857 | 800,041; 799,880; 799,950 |
| Result p50, ms | 1.81, 1.57, 1.51 | 1.61, 1.41, 1.50 |
| p99, ms | 6.9, 4.4, 3.7 | 3.9, 3.4, 3.6 |
| p99.9, ms | 12.7, 13.5, 8.1 | 6.7, 6.4, 6.6 |
| Longest gap, ms | 22.3, 43.1, 28.9 | 17.0, 18.3, 18.8 |
| **`chaos snapshot-stall`** | | |
| Seed | 987669087, 702286659 | 509879176, 494366120, 805838441 |
| Answered a second | 299,974; 300,095 | 299,955; 299,912; 300,022 |
| Result p50, ms | 2.07, 1.91 | 1.80, 1.96, 1.91 |
| p99, ms | 6.1, 5.5 | 4.9, 5.6, 5.2 |
| p99.9, ms | 10.0, 9.8 | 7.4, 10.2, 7.6 |
| Slowest result, ms | 44.8, 37.3 | 36.9, 51.1, 35.6 |
| Longest gap, ms | 44.3, 35.4 | 36.7, 50.5, 34.9 |
| Longest stop for the deep shard's snapshots, ms | 1.7, 1.2 | 1.8, **5.2**, 1.4 |
| For any snapshot since the start, in that shard's processes, ms | 3.6, 6.7 | **24.2**, 7.4, 4.2 |
| The same in funds, ms | 3.3, 5.0 | 4.2, 3.0, 2.0 |
| The same in settlement, ms | 13.2, 11.7 | 15.0, **33.9**, 16.4 |
| Peak memory of a funds member, MiB | 1,812; 1,833 | 1,808; 1,828; 1,837 |
| Of settlement | 890, 895 | 903, 904, 901 |
| Of the deep shard's process | 432, 408 | 428, 445, 446 |
| Of other matching | 196, 195 | 209, 209, 210 |

The fixes cost nothing at 800,000 a second. Snapshots may stop a process for longer: all three of settlement's stops exceed both of `a553feb1`, and the three in bold are not explained.
Stops are by the wall clock, so they include waits for a core. A matching process holds about 14 MiB more, and settlement about 10.

## The failures of scale

`chaos settlement-lag --seed 755658166` at `00ef9ef3`, on a 32-core host whose load average other work kept at 80 to 115: settlement fell 360.7 million requests behind, and drained them in 33.8 s.
No process held over 1.85 GiB, nothing was refused, and 376 million checked requests had no violation. The generator was up to 30 s behind its schedule, so the run says nothing of latency.
A first run was stopped, since [the checker stalled it](bugs/checker-stalls-the-load-that-it-judges.md).
