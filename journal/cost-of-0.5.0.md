# What the fixes for 0.5.0 cost

`./kestrel bench --rate 300000 --seconds 15`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. No run had a refusal or a violation.

| | Result p50, µs | Result p99, µs | Processor time of the whole run, s |
|---|---|---|---|
| 0.4.0, `3f75e8fb` | 995, 942, 990 | 2,359, 2,171, 2,311 | 829, 767, 777 |
| `17b70863` | 1,058, 926, 970 | 2,495, 2,115, 2,085 | 816, 775, 780 |
| 0.4.0, on another such machine | 1,108, 966, 847 | 3,075, 2,327, 1,808 | 909, 793, 759 |
| `1425c28c`, beside it | 990, 976, 971 | 2,653, 2,343, 2,199 | 823, 806, 792 |

The differences are within the runs' spread. One run of `1425c28c` had a gap of 27 ms, while its load generator stalled for 10 ms; the longest of 0.4.0's was 13 ms. Not measured yet: a million a second, overload, a leader's kill, and FIX, HTTP and WebSocket.
Costs in availability and formats are in each [bug's file](bugs).
