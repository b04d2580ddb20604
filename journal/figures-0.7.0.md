# Figures on the way to 0.7.0

Each run was on a 32-core virtual machine that ran nothing else, with a new seed and every answer checked. Builds took turns, in the order shown.
Other tenants shared its host. *Stolen* is how long its cores waited for the host's in one run, in all; a quiet run has under 5 s.
Unless a row says otherwise, the traffic is 300,000 a second over 2 million accounts, and times are from send to result, in ms.

## The release

These are at `ba7d9e0a` unless a commit is named. Two small fixes followed it, of a relisted FIX pull and of a forked partition's pause. No run had a violation.
Only calm was timed in turn with 0.6.0 three times. The other rows have one run of 0.6.0, or none, since the time ran out. Figures in brackets are older, and from another host.

| | 0.7.0 | 0.6.0 | Limit | |
|---|---|---|---|---|
| A zone is paused six times in 60 s: p99; longest gap | 4.0, 3.1, 3.4; 46, 50, 52 | 56; 176 | 5.1; 70 | Met |
| The same for the leader, once, at `8230a284` | 2.6; 45 | 67; 169 | 5.1; 70 | Met in one run |
| For a follower | 3.0; 14 | 3.4; 63 | 5.1 | Met in one run |
| For a twin | 2.7; 10 | 3.7; 115 | 5.1; 30 | Met in one run |
| For a gateway | 3.2; 29 | 11; 174 | 5.1; 60 | Met in one run |
| Three real cuts of a zone, with two partitions: the longest wait | 55 and 126 at `7c8ba86b`. After a fix, 84, with 300 s stolen | | 70 | Missed |
| A leader that was deposed by mistake follows again, at `8e2b18a8` | 7 at the median, and 17 at most, in a run with 173 elections | (3 to 7 s) | 100 | Met in one run |
| Rolling upgrade from 0.6.0, back and forward again, at `7c8ba86b`: longest gap | 131. A rolling restart had 23 with warmed gateways, and 52 without | 211 in a rolling restart | 60 | Missed |
| All 40 matching processes are back | 5.7, 5.5, 5.2 s | (4.8 to 5.4 s) | 4.5 s | Missed |
| FIX for 60 s: p50; p99 | 6.9, 12, 29; 77, 211, 182, with 20, 79 and 35 s stolen | 959; 1,836, in 15 s, with 285,000 a second answered | 10 | Missed |
| WebSocket: p99 | 4.7, 5.4 | (6.0 to 8.8) | 5 | Missed in one run of two |
| 10,000 connections: the median second's p99 before the kill | 5.7, 6.2, 6.8 | | 6 | Missed |
| One of their gateways is killed: longest gap | 389, 353, 476, with the whole rate answered | (2.3 to 18 s) | 300 | Missed |
| Calm: p50; p99 | 1.08, 0.87, 0.81; 3.4, 2.2, 2.1 | 1.08, 0.88, 0.83; 5.7, 2.8, 2.3 | 0.82; 1.7 | Missed |
| A crash: p99 | 25, 23, 24 | (37 to 241) | 20 | Missed |

- FIX is worse over 60 s than in the runs of 15 s below. Its host was also noisier, and no earlier build was run for 60 s. So it is not known whether the archiver's longer pacing helped or harmed.
- The changes for the crash and for the restarts showed gains in their trials, and none here. In calm the median is 0.6.0's. `6e830f02` had 0.59 / 1.7 on a host where `8230a284` had 0.74 / 2.4.
- The highest rate, the uncross, the overloaded host and a snapshot of 3 million orders were not timed again.
- Settlement fell 360.6 million requests behind at `8230a284`, on a crowded host, and drained in 37.5 s. Nothing was refused, and no process held much over 2 GB.
- Eight readers of candles, trades and tickers did not move the orders' p99: 7.3 and 6.0 with them, and 7.7 and 6.8 without. Their own p99 was 30 to 32. That was at `22b88cbb`, with 6.1 million trades and 132 s stolen.

## An earlier build

All at `904479b3`, on quiet hosts, with no refusal and no violation. The later sections are of earlier builds, and [the runs on separate machines](where-the-time-goes.md) have their own page.

| | p50 | p99 | Longest gap | Beside it |
|---|---|---|---|---|
| A zone is paused six times in 60 s | 1.16; 0.98; 1.00 | 3.8; 3.1; 3.6 | 52; 47; 50 | The limit is a p99 of about 5. The first pause costs most in each run, and the others 29 to 43 |
| Calm, 15 s | 0.94; 0.92; 0.85 | 2.2; 2.5; 2.2 | 8; 8; 8 | In turn with 0.6.0: 0.82 / 2.4, 0.95 / 2.7 and 0.82 / 2.0. No gain, for 11% more processor time |
| FIX, as [below](#fix) | 7.1; 7.4; 7.5 | 54; 32; 34 | 77; 55; 80 | The rate is carried, and the limit of 10 is missed |
| 1.25 million a second, 10 s, one run | 2.2 | 8.1 | | 0.6.0 had 2.1 / 10.1 |

These are single runs at `fd5e163e`, which has the same threshold of 20 ms for a silent leader. None had an election.

| | |
|---|---|
| Calm, 270 s | 0.88 / 2.2, and a longest gap of 14 |
| `--workload panic` | A p99 of 23, for a limit of 20 |
| 96 busy loops beside 30,000 a second | A p99 of 22, where 0.6.0 had 15. An earlier pair had 18 and 25, so "no worse" is not shown |

Aeron's spinning echo, on another of these hosts, had 0.97 / 2.26 and 0.96 / 1.94 at 300,000 a second. Offered 2 million, it answered 1.26 and 1.28.

## A zone falls silent

`chaos silent-failures-zone --seconds 30` pauses the zone with the leader three times, for 3 s each. Release 0.6.0 has the same scenario added (`849b84ef`). No run had a refusal or a violation.

| | p50 | p99 | p99.9 | Longest gap | Stolen, s |
|---|---|---|---|---|---|
| 0.6.0 | 7.1; 2.6; 2.2 | 95; 78; 83 | 164; 153; 159 | 192; 195; 191 | 485; 210; 102 |
| `511e80b8` | 3.7; 1.2; 1.4 | 24; 8.2; 7.5 | 44; 36; 38 | 60; 53; 59 | 445; 35; 52 |

The gap is under its limit of 70 ms in all three. The p99 misses its limit of about 5 ms. Three gaps of 50 ms are 0.5% of the run, and the gaps at the zone's return, of 10 to 55 ms, and the backlogs bring that past 1%.
These are pauses on one partition, and not cuts of the network.

## Calm

`bench --seconds 15`. The runs differ more than the builds do, so no gain or loss is shown. The new build took 5 to 23% more processor time.

| | p50 | p99 | Stolen, s |
|---|---|---|---|
| 0.6.0 | 0.94; 0.89; 1.10 | 3.0; 2.2; 4.1 | 10; 1; 14 |
| `43796adb` | 1.00; 1.31; 0.89 | 2.4; 5.9; 2.5 | 3; 7; 11 |

One quiet run of ten minutes at `43796adb` had no election, refusal or violation in 180 million requests. Its p50 was 0.92 and its p99 2.4. Its longest gap, of 51, is not explained.

## A crowd loses a gateway

`bench --connections 10000 --threads 5 --accounts 200000 --ramp --warmup 16 --seconds 24 --kill-gateway --check-later`, at `43796adb`. Every run kept the rate, with no violation.
The longest gaps were 287, 677 and 382, with 19, 91 and 109 s stolen. So the limit of 300 held in one run of three. The last client was back after 1.0 to 1.4 s.

## FIX

`bench --door fix --accounts 200000 --ramp --warmup 20 --seconds 15 --check-later`, with text ids. [The flat session](flat-fix-session.md) has the steps.

| | Answered a second | p50 | p99 | Stolen, s |
|---|---|---|---|---|
| Before the flat session and receipts, `f82c3be4` | 162,000; 171,000; 180,000 | 9,000; 8,100; 6,600 | 13,300; 11,700; 10,400 | 14; 4; 1 |
| With both, and the short store, `0859a200` | All | 10 | 90 | 3 |
| `511e80b8` | 285,000; 265,000 | 24; 1,890 | 1,000; 3,040 | 44; 116 |

The limit of 10 ms is missed by far. The deciding thread is at 92 to 98% in every run that shows it, so a slower host falls behind. The last two rows ran on different hosts, so they neither show nor rule out a regression.

## What the merge kept

`bench --seconds 15`, plain and with `--workload panic`. The merged build is `5634ef3b`, before undo and the flat receipts.

| | p50 | p99 | Panic's p99 |
|---|---|---|---|
| `6e830f02` | 0.75; 0.64; 0.65 | 2.29; 1.75; 1.71 | 34; 30; 25 |
| Merged | 0.87; 0.82; 0.76 | 2.02; 1.98; 1.67 | 28; 22; 25 |

The tails were kept, and the median lost about 0.13 ms. One run of each with `--stages` put the difference in reporting (46 to 78 µs), deciding (235 to 259) and matching (72 to 81). Its cause was not found.
Against 0.6.0, on another host, `580cc8d4` had a p50 of 0.77, 0.80 and 0.86 for 0.85, 0.89 and 1.68, and a p99 of 1.91, 1.85 and 2.07 for 2.49, 2.35 and 6.41. The last of 0.6.0's runs was disturbed.

## Single runs

These are leads, and not results.

| | |
|---|---|
| A paused leader, once the detector forgets the silences of a start (`2059b570`, 200,000 accounts) | Gaps of 54, 53 and 48. The first had been 122 |
| 96 busy loops beside 30,000 a second | p99 18 at `2059b570`, and 25 on 0.6.0. Neither had an election. At 300,000 the generator starved: 6,090 at `57c47a06`, and 4,130 |
| A returning follower's catch-up, paced (`daedd8e0`) | Gaps at the return of 14 to 42, against 16 to 39. No gain shows, with 108 s stolen |
| All 40 matching processes are killed (`1bdf4de9`) | Back in 5.1 s, with 31 s stolen. All but the deep book's two twins took 3.7 s or less |
| An uncross of a million orders (`ff3ca18b`) | 3.8 s, with 151 s stolen. It took 5.6 s at `46ba0fd3` |
| The saturated deciding thread (`18ad5b39`, 484 s stolen) | Orders 16%, the fast path 11, feedback 10, fetching ahead 17, writing slices 8, stakes 6, sessions 6, undo and snapshots 7 |
| `up`, and then `bench --dir` at once | A p99.9 of 101 in one run, which is not explained, and of 7.9 in another |
