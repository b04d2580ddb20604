# Baseline

The tag `baseline` is commit `e030ec6`, the first that ran the whole chain through `kill -9`. Later versions are timed
against it with:

```sh
./kestrel bench --json
./kestrel bench --layout venue --json
```

Both send 300,000 messages a second for 60 s, over 2 million accounts and 400 pairs. These runs shared a 32-core virtual
machine with builds and simulations, at a load average of 30 to 50, so the latencies are far worse than the code's own.
The `small` run was a few commits before the tag.

| Layout | Sent | Violations | Ack p50 / p99 | Result p50 / p99 / p99.9 | Longest gap |
|---|---|---|---|---|---|
| `small` | 18,000,822 | 0 | 0.97 / 8.1 ms | 1.2 / 10.5 / 66 ms | 127 ms |
| `venue` | 17,998,819 | 0 | 6.8 / 41 ms | 9.1 / 123 / 286 ms | 350 ms |

On an idle machine, three runs of 15 s on `small` gave a result p99 of 39 ms, 203 ms and 10.3 s. The last was a storm of
elections, which [the load journal](load.md) explains. [The comparison](baseline-comparison.md) has later figures.

Held to 2 cores on a fresh clone, `demo` took 49 s with the build, and `test` 3 min 23 s for 320 tests.
