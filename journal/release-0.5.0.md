# The checks of release 0.5.0

All ran on one 32-core virtual machine, beside other work, so their latencies say little. [The costs](cost-of-0.5.0.md) were timed on an idle one.

## The three failures, at full size

At `b826c071`, with no violation.

| `chaos` | Seed | Result |
|---|---|---|
| `settlement-lag` | 207591218 | 360.6 million requests behind, and no refusal. The drain took 34 s, and a process held at most 2.0 GiB |
| `snapshot-stall` | 707425662 | Matching stopped for at most 3.4 ms. The longest gap was 215 ms, at a load average of up to 150 |
| `replay-storm` | 185384973 | All 40 processes were live after 4.4 s |

## The rest

| Check | Commit | Result |
|---|---|---|
| 2,000 fresh seeds, half with `--fix` | `b826c071` | Three failed. Two were [the simulator's fault](bugs/simulator-spoils-two-members-at-once.md), and one is [open](bugs/deposed-leader-stays-recovering-after-a-slow-disk.md) |
| Three seeds at 1,000 machines | `b826c071` | Passed |
| 1,000 seeds from 620022188440 on | After that fix | Passed |
| A model tester's records of four kinds of client, through 44 faults in three runs, one at 300,000 a second | `b826c071` | Its checker found no violation |
| The 78 planted bugs | `e0a50595` | All were caught |
| The folders and backups of every release, and of this one | `b826c071` | They open whole |

Most scenarios of `chaos --list` last ran before `22cb89c6`. Five have [not been repeated on a quiet host](open-findings.md#elections-in-the-scenarios-of-one-key-on-a-crowded-host).
