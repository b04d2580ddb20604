# What the fixes for 0.6.0 cost

`./kestrel bench --rate 300000 --seconds 15`, alternately, three times each. No run had a refusal or a violation.

| | Result p50, µs | Result p99, ms |
|---|---|---|
| `a553feb1` | 968, 934, 978 | 2.85, 2.76, 3.04 |
| With the first fixes, at about `a28bc4d7` | 903, 984, 916 | 2.38, 3.14, 2.28 |

The differences are within the runs' spread. What a fix costs in availability is in [its own file](bugs).

## The failures of scale

`chaos settlement-lag --seed 755658166` at `00ef9ef3`, on a 32-core host whose load average other work kept at 80 to 115: settlement fell 360.7 million requests behind, and drained them in 33.8 s.
No process held over 1.85 GiB, nothing was refused, and 376 million checked requests had no violation. The generator was up to 30 s behind its schedule, so the run says nothing of latency.
A first run was stopped, since [the checker stalled it](bugs/checker-stalls-the-load-that-it-judges.md).
