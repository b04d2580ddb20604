# Comparison with the baseline

[The baseline](baseline.md), `e030ec6`, against `d562721`. Each was built in its own checkout, and they ran alternately on an
otherwise idle 32-core AMD EPYC virtual machine with one virtual disk:

```sh
timeout 105 ./kestrel bench --seconds 20 --json
```

That is the `small` layout at 300,000 messages a second over 2 million accounts, with a new seed each time. Each commit uses
its own load generator. These are all the runs, in order; times are in ms.

| Run | Commit | Seed | Result p50 | p99 | p99.9 | Maximum | Ack p99 | Cancel result p99 | Longest gap |
|---|---|---|---:|---:|---:|---:|---:|---:|---:|
| 1 | `e030ec6` | 450994462 | no report | | | | | | over 5,000 |
| 2 | `d562721` | 75447942 | 1.70 | 7.02 | 13.7 | 21.9 | 5.02 | 7.02 | 21.9 |
| 3 | `e030ec6` | 429611594 | 2.34 | 219 | 377 | 426 | 186 | 219 | 404 |
| 4 | `d562721` | 938925805 | 1.74 | 7.00 | 15.9 | 29.9 | 4.95 | 7.00 | 29.0 |
| 5 | `e030ec6` | 390360430 | 1.84 | 49.2 | 178 | 206 | 34.8 | 48.9 | 205 |
| 6 | `d562721` | 649915785 | 1.59 | 6.52 | 11.2 | 17.7 | 4.46 | 6.52 | 17.7 |

In run 1 the baseline stopped answering between 5 and 10 s into the measured time, with 460,159 requests waiting, and fell
behind. The time limit ended it during the audit. The other five runs had no refusal and no violation.

The p99 fell from 49 and 219 ms, and one stall, to between 6.5 and 7.0 ms: at least sevenfold, and still above the goal of
2 ms. The p50 changed little, so the gain is in the tail.

## Seeds of the earlier single runs

These ran at `d562721` and `f8ce2bc`.

| Run | Seed | Run | Seed |
|---|---|---|---|
| `steady` | 133596119 | `venue` | 234468114 |
| `--spin` | 162916675 | `kill-funds-leader` | 945221582 |
| `reads` | 592797634 | `pause-funds-leader` | 327909265 |
| `many-connections` | 781253839 | `kill-matching` | 319812152 |
| `one-pair` | 958324615 | `kill-gateway` | 404406839 |
| `one-account` | 771507432 | `snapshot-stall` | 961490007 |
| 1,000,000/s | 201959265 | `replay-storm` | 468561376 |
| 2,000,000/s | 30308487 | `settlement-lag` | not recorded |

`settlement-lag --lag 20000000` held 297,000 results a second until 80 s, then showed a gap of 8.3 s, and only 772 results a
second from 85 to 91 s, with no refusal. By then the lag was complete, so settlement was draining or had drained. The cause
was not looked for.

## The baseline against `10f3eb7`

The same command, alternately on the same kind of machine, with a limit of 110 s. These are all the runs, in order; times are in ms.

| Run | Commit | Seed | Result p50 | p99 | p99.9 | Maximum | Ack p99 | Cancel result p99 | Longest gap | Floor p50 / p99 |
|---|---|---|---:|---:|---:|---:|---:|---:|---:|---:|
| 1 | `e030ec6` | not recorded | no report | | | | | | over 5,000 | |
| 2 | `10f3eb7` | 635231154 | 1.10 | 2.89 | 4.71 | 8.1 | 2.57 | 2.89 | 7.9 | 1.05 / 1.58 |
| 3 | `e030ec6` | 127221442 | 1,635 | 8,774 | 8,978 | 9,126 | 8,708 | 8,774 | 9,056 | |
| 4 | `10f3eb7` | 14990853 | 0.96 | 2.71 | 17.7 | 29.4 | 2.42 | 2.71 | 29.3 | 1.22 / 1.92 |
| 5 | `e030ec6` | 976230696 | 7.13 | 25,772 | 25,903 | 25,985 | 25,723 | 25,772 | 15,625 | |
| 6 | `10f3eb7` | 292825721 | 1.31 | 4.17 | 6.31 | 9.6 | 3.72 | 4.16 | 9.4 | 1.02 / 1.52 |

The baseline stalled in all three runs, and the time limit ended the first. So these runs show that the stalls are gone, and give no
ratio. Against the baseline's best p99 ever, 39 ms, the gain is 9 to 14 times. No run reported a refusal or a violation.

### Seeds of the other runs

These are A and B in [the benchmarks](../docs/benchmarks.md#figures). The spinning run's seed was not recorded.

| Run | Seeds |
|---|---|
| `venue` | 105208789, 388398967, 830235187 |
| `many-connections`; with a gateway killed | 274190896, 773147644, 411349245; 666557883 |
| `reads` | 350603832, 428927919, 303015353 |
| `kill-funds-leader`; `pause-funds-leader` | 90381651, 762725380, 88680608; 562026682 |
| 800,000; 1, 1.5 and 2 million a second | 509369083; 783678571, 324123050, 943021356 |
| `one-pair`; `one-account`; `heavy-trading` | 944618700; 571892401; 130306877 |

One partition answered only 668,000 of 800,000 a second, though [an earlier trial](bursts.md#overload) put its capacity at about 850,000. Refusals
that sustain themselves may be the cause. It was not looked into.
