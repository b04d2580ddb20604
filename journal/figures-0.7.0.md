# Figures on the way to 0.7.0

Each run was on a 32-core virtual machine that ran nothing else, with a new seed and every answer checked. Builds took turns, in the order shown.
Other tenants shared its host. *Stolen* is how long its cores waited for the host's in one run, in all; a quiet run has under 5 s.
Unless a row says otherwise, the traffic is 300,000 a second over 2 million accounts, and times are from send to result, in ms.

## The latest build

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
