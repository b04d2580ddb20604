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

## Seeds of the single runs

These are the runs in [the benchmarks](../docs/benchmarks.md#figures).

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
