# What the fixes for 0.5.0 cost

`./kestrel bench --rate 300000 --seconds 15`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. No run had a refusal or a violation.

| | Result p50, µs | Result p99, µs | Processor time of the whole run, s |
|---|---|---|---|
| 0.4.0, `3f75e8fb` | 995, 942, 990 | 2,359, 2,171, 2,311 | 829, 767, 777 |
| `17b70863` | 1,058, 926, 970 | 2,495, 2,115, 2,085 | 816, 775, 780 |
| 0.4.0, on another such machine | 1,108, 966, 847 | 3,075, 2,327, 1,808 | 909, 793, 759 |
| `1425c28c`, beside it | 990, 976, 971 | 2,653, 2,343, 2,199 | 823, 806, 792 |

The differences are within the runs' spread. One run of `1425c28c` had a gap of 27 ms, while its load generator stalled for 10 ms; the longest of 0.4.0's was 13 ms.

## Higher rates, a leader's kill and the other APIs

0.4.0 and `8c2c43f6` alternately, three times each, on another such machine. No run had a violation. Other tenants kept the cores waiting during the first runs of 0.4.0.

| | 0.4.0 | `8c2c43f6` | Command |
|---|---|---|---|
| A million a second: p99, ms | 12.4, 8.0, 6.0 | 4.3, 6.3, 4.3 | `bench --workload steady --ramp --check-later --rate 1000000 --seconds 8` |
| Offered 1.3 million: millions answered a second | 0.55, 0.69, 1.00 | 1.17, 1.20, 1.25 | The same with `--rate 1300000` |
| Refused in those runs | 1,381,166, 1,380,711, 0 | 0, 0, 0 | |
| The funds leader is killed: longest gap, ms | 20, 26, 21 | 31, 30, 21 | `chaos kill-funds-leader --warmup 5 --seconds 12` |
| All four APIs at 300,000 a second: p99, ms | 9.1, 9.6, 9.5 | 11.9, 10.9, 13.5 | `bench --door all --seconds 8 --warmup 6` |

The fixes cost the mix of APIs about 2.5 ms at the p99, and perhaps a failover a few milliseconds. Overload no longer halves the rate.

## The release

0.4.0 and `b826c071` alternately, three times each, with the commands above. No run had a refusal or a violation. Later commits change only the reading of CSV files and the simulator.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| 300,000 a second: p50, ms | 1.20, 1.00, 0.84 | 0.95, 1.09, 0.93 |
| p99, ms | 4.2, 2.4, 1.8 | 2.3, 3.1, 2.1 |
| A million a second: p50, ms | 1.65, 1.61, 1.52 | 1.58, 1.51, 1.56 |
| p99, ms | 7.0, 4.2, 5.1 | 6.8, **35.6**, 9.5 |
| The funds leader is killed: longest gap, ms | 28, 25, 21 | 21, 27, 26 |

The p99 at a million a second may have grown: one run had a backlog of 45 ms, which is not explained. The rest is within the runs' spread. The mix of APIs was not measured again.

Costs in availability and formats are in each [bug's file](bugs).
