# What the fixes for 0.6.0 cost

`./kestrel bench --rate 300000 --seconds 15`, alternately, three times each. No run had a refusal or a violation.

| | Result p50, µs | Result p99, ms |
|---|---|---|
| `a553feb1` | 968, 934, 978 | 2.85, 2.76, 3.04 |
| With the first fixes, at about `a28bc4d7` | 903, 984, 916 | 2.38, 3.14, 2.28 |

The differences are within the runs' spread. What a fix costs in availability is in [its own file](bugs).
