# Bugs that chaos found

Those found while the scenarios were being written are in [load.md](load.md).

## A funds member went over a small disk budget

```
kestrel chaos settlement-lag-small-budget --layout small --accounts 50000 --rate 30000 --warmup 2 --seed 90593882
```

At commit 523ea06 a process held 31.1 MB against a budget of 29.1 MB. The clients' record was clean.

The first guess was the shard logs, which are what the lag fills. Sampling each folder by kind of file showed that they
stopped at 22.3 MB, and that the peak was on the funds members. Funds pins no upstream log, so only `snapshot_replay_bytes`
(64 MiB) made it snapshot, and the budget did not lower that limit. Its log therefore grew to three quarters of the budget,
and orders were refused for no good reason. Nothing can be trimmed until there are two snapshots, and those took another
9.8 MB.

The replay limit is now at most an eighth of the budget, as the pinned limit was. At the default budget this changes nothing
for a state under 8 GiB. On the same seed the funds members then peaked at 23.0 MB, and nothing was refused until the
shard logs had filled.

The peak lasts under half a second, which is the scenario's sampling interval: a second run of the unfixed code passed,
though the other sampler saw 29.9 MB. `SnapshotScheduleTest` is the lasting check.
