# A standby never trimmed, and stopped for good

**Found by** two model testers, on real processes with every size on disk scaled down.

**How it showed.** With no fault, a standby's shard logs began at zero for ever. At three quarters of the disk budget it stopped copying, and the live site then confirmed no transfer.
At the peak rate that takes 36 minutes. With several partitions their funds logs were not trimmed either. One twin that stayed down at a standby ended the same way.

**Cause.** A consumer that has not pinned keeps everything. The pins of funds' feedback and of the order log were sent by their leaders, and a standby has none.
A live site ends an absent twin's pin by replacing the twin, and a standby can change no placement. No test outlasted a disk budget.

**Options for the pins.**

| | |
|---|---|
| Let a standby's members pin too | A third copy of the sampling loop, and the next role would have the same bug |
| Pin at the cursors in a member's newest snapshot | No sampling at all. But a quiet partition snapshots every two minutes, and would hold every shard's log for as long |
| Ask the machine for its cursors, and wait | Blocks a follower's loop behind the entries that it is applying |
| Every member samples its cursors at the end of an entry, and pins them once that has committed | Chosen. It replaces both leaders' loops |

Three members now pin under one name, so a log keeps the furthest pin of those that are linked. Otherwise a member that lags could undo the others' word.

**The absent twin.** Once a process of a standby has used half of its budget, a twin's pin that has made no progress for `replace_twin_ms` gives way to the other twin's.
Progress is the test, and not presence, since a twin that keeps crashing or has a hung disk is present. The other twin must be linked, or a dead one's pin could strand the live one.
A twin pins only with a verified log, so the absent one can always start from the other's snapshot.

**A third deadlock** showed while the fix was read through. A standby that is started with a short disk cannot catch up, so it was not live, so its twins pinned nothing. Such a member is now live with what it has, as one is whose live site is silent.
That is also how a standby that 0.7.0 left stuck recovers.

**Cost.** Each twin gets about 15 small messages a second from a partition, where it got 20. A pin lags its commit by up to 0.2 s more.

**Tests.** `LastingStandbyTest`, with the planted bugs `only-a-leader-pins`, `absent-twin-holds-a-standby` and `short-standby-is-never-live`. Every simulated run now also fails if a log's start has not moved.
