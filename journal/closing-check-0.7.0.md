# The closing seeds and planted bugs of release 0.7.0

All ran on one 32-core machine, beside other work. [The check from outside](outside-check.md) has the runs on real processes.

## Fresh seeds

At `ba7d9e0a9`, in turns of 100. None lost anything or gave a wrong answer.

| Options | Seeds | Checked | [Stayed down](../verify/simulator/README.md) | Failed |
|---|---|---|---|---|
| `--everything --fix`: stops, quotes, auctions, fee classes, relisting and FIX together | 500 | 443 | 50 | 7 |
| `--sites` | 500 | 499 | 0 | 1 |
| None | 200 | 183 | 17 | 0 |
| `--everything` | 200 | 177 | 23 | 0 |
| `--rivals` | 200 | 200 | 0 | 0 |
| `--wrong-elections` | 200 | 180 | 20 | 0 |
| `--upgrade-from` 0.6.0 | 200 | 179 | 21 | 0 |
| All | 2,000 | 1,861 | 131 | 8 |

| Seed | Options | Whose fault | What happened |
|---|---|---|---|
| 900904810576 | `--everything --fix` | The product's; fixed | [A new partition's leader stopped](bugs/new-partitions-leader-stops-at-an-ended-pause.md) |
| 385556267812 | `--everything --fix` | The product's; fixed | [A FIX pull was not acknowledged](bugs/fix-pull-across-a-relisting-is-not-acknowledged.md) |
| 385556267828, 207306675097, 215588740962, 215588740986 | `--everything --fix` | The product's; open | [A follower fell behind a cache of a few KiB](bugs/follower-falls-behind-a-tiny-cache.md) |
| 385556267793 | `--everything --fix` | The scenario's; unchanged | A drill's wait ended while an emptied member was steadily refilling its archive, in segments of 512 bytes. It had 96%. With a longer wait, the drill went on to the next disk |
| 402861345449 | `--sites` | The scenario's; unchanged | An accepted bid ended as `stale`, since its partition had been away for over a second. The client was told, as [the manual says](../docs/partitions.md), but `SiteClient` takes every accepted bid to rest |

The two fixes came after these seeds and after the check from outside. Each has a test, and its seed passes with it.

## Planted bugs

All 154 are caught. They ran on several of the release's last commits, many through a quicker script that compiles only the changed files. Five needed work, and no test was loosened.

| Bug | Why it was not caught | Now |
|---|---|---|
| `spares-fill-the-budget` | It did not build | It does, and `DrillsTest` catches it |
| `orders-expire-amid-an-uncross` | The uncross never ended, so the test hung | `BoundedWorkTest` fails a slice that takes 10,000 entries |
| `standby-copies-into-a-replaced-log` | A member that takes its name back also begins its copy again, which hid the bug | Its test gains a slow disk, on which the log is replaced only after that |
| `whole-with-a-hole` | `DrillsTest` passes with it. Why was not looked into | It names a test of `StoreTest`, which catches it unchanged |
| `split-cuts-by-other-listing` | Seed 100 once caught it. A quarter of an hour of seeds from 1 on did not, and neither did every fourth seed from 200 to 728 | `ShardDigestTest` is new, and catches it |
