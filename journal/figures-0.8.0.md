# Figures on the way to 0.8.0

Each run was on a 32-core virtual machine that ran nothing else, in turn with 0.7.0, with a new seed and every answer checked. None had a violation. The traffic is 300,000 a second over 2 million accounts, and times are from send to result, in ms.
*Stolen* is how long the cores waited for their host's in one run, in all. Each build ran its own `bench`, whose [drivers changed](sound-generator.md) in between. The scripts are in `75bfe5d31`, and [separate machines](where-the-time-goes-through-fix.md) have their own page.

| | 0.7.0 | Now | Limit | |
|---|---|---|---|---|
| FIX for 60 s: p50 / p99 | 67 / 1,993; 16 / 222; 7.2 / 272 | 12 / 519; 4.2 / 51; 5.1 / 93 | A p99 of 15 | **Missed** |
| The median second's p99 in those runs | 201; 50; 19 | 29; 12; 14 | | |
| Their longest gap; seconds stolen | 628, 237, 332; 142, 9, 2 | 862, 207, 155; 7, 1, 4 | | |
| WebSocket for 60 s: p99; seconds stolen | 21, 8.1, 3.9; 95, 56, 6 | 7.9, 5.6, 4.4; 60, 26, 1 | 5 | **Missed** in two of three. The quiet pair shows no gain |
| Calm, binary, 15 s: p50 / p99 | 0.94 / 8.3; 0.96 / 11; 0.84 / 2.2 | 0.85 / 2.1; 0.79 / 2.0; 0.83 / 2.0 | No worse | Met |
| The leader is paused twice in 20 s: longest gap | 44; 56; 50 | 55; 52; 49 | No worse | Met |
| The p99 of those runs | 3.4; 3.1; 3.0 | 11; 3.9; 3.4 | | Higher in all three, and not explained |
| Its zone is paused twice in 20 s: p99; longest gap | 24, 3.7, 2.8; 59, 52, 54 | 5.0, 3.8, 3.3; 59, 53, 49 | No worse | Met. 0.7.0's first run had 252 s stolen |

FIX and WebSocket ran on the code of `6422ed0dc`, calm and the leader at `f68cfb614`, and the zone at `17e06dae5`. [10,000 connections](fair-turns.md) still have a gap of 366 to 499 ms when a gateway is killed, for a limit of 250.

## Where FIX's time goes on one host

The least is [1.4 / 5 ms](fix-at-the-peak.md). These are cores running, and after the stroke cores' worth of waiting for one, in a quiet run of each build.

| | 0.7.0 | Before the work on speed, `e0108ddf4` | Now |
|---|---|---|---|
| p50 / p99 | 7.2 / 272 | 13 / 219 | 4.2 / 51 |
| Ten FIX threads, which poll | 10.0 / 0 | 9.7 / 0.1 | 10.0 / 0 |
| The processes' loops | 6.9 / 0.4 | 6.9 / 0.4 | 7.0 / 0.4 |
| Five senders, which poll | 4.9 / 0 | 4.9 / 0 | 5.0 / 0 |
| Funds' three machines | 2.2 / 0.2 | 2.1 / 0.2 | 2.2 / 0.2 |
| Log writers | 0.4 / 0.7 | 0.4 / 0.6 | 0.5 / 0.7 |
| Snapshots | 0.9 / 0.6 | 0.8 / 0.6 | 0.8 / 0.7 |
| Idle | 3.6 | 3.7 | 3.4 |
| The disk: MB written a second; busy | 438; 91% | 428; 90% | 418; 85% |

The middle column is from another host, where 0.7.0's medians were 7.0 to 11 and that commit's 13 to 18. So the fixes before it had cost FIX something, and which of them was not traced.

**What stands in the way is the one disk.** It still takes about 1,400 bytes a request, where the least is 300. Over 18 s the p99 was 11 to 16 ms in five quiet runs, and 41 in a disturbed one. In [traces](sharing-a-disk.md) the long syncs came after about 12 GB, whatever the pacing.
That looks like the host's write cache, which was not measured. So the next step is fewer bytes: zeros, snapshots and the archive are half of them. Log writers also wait for a core longer than they run.

Two senders in place of five freed three cores, and gained nothing: 3.8 / 13, 4.1 / 15 and 4.8 / 14, against 4.2 / 16, 3.5 / 11 and the disturbed run. Their own lag took what the cores gave, so five stay.

## Three times the capacity

Funds was slowed until a small load exceeded it, and four connections offered three times its best rate for 30 s. Five such venues ran side by side on the code of `6422ed0dc`, three times. Answers were not checked, and 0.7.0 was not run.

| | Answered meanwhile, of the best rate | Another key's slowest cancel, ms | |
|---|---|---|---|
| Binary | 95, 94, 100% | 407, 349, 364 | Met |
| HTTP | 65, 72, 91% | 74, 71, 70 | **Missed** |
| WebSocket | 69, 70, 69% | The script got no time for them | **Missed** |
| FIX | `bench` ended with an exception | | **Not shown** |
| A crowd | No result within the script's 110 s | | **Not shown** |

One such venue at a time, on another idle host, answered 90% through FIX and 93% through WebSocket, with slowest cancels of 219 and 350 ms. Those are single runs, and no run timed the backlog's going.

- The exception came again beside other venues, and said that a report had another order's `OrderID`. The script first kills a `bench` whose backlog is still in the same FIX sessions, and the next one says that of any report with a text id that is not its own.
  Four runs side by side with no such first `bench` had no exception. So it is probably the script's fault, but the report itself was not looked up.
- In two of those four, a gateway dropped two FIX sessions, with no fault. Where the reason was read, it was `stale`. That is not explained, nor are the missing times of the cancels beside WebSockets.
