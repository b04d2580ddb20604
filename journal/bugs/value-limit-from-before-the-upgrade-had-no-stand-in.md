# A limit by value from before the upgrade had no stand-in

**Found by** a model tester, who was trying to break [the fix for absent partitions](../standing-in-for-a-partition.md).

**How it showed.** A limit of 500 was set under 0.7.0. After `upgrade finalize` its partition was killed, and four sales on four shards filled 1,600.

**Cause.** The other partitions learn of a limit from the shards' numbered answers to its setting, and the rules of 0.7.0 gave none.

| Option | Verdict |
|---|---|
| The owner sets each limit again | That forgets the fills in the window, and ends a trip that is on its way |
| Each shard reports all its limits when the rules begin | Long work that nobody asked for, and shards whose limits have tripped apart must still agree on the numbers |
| **The owner has the shards number each limit, and change nothing else** | Chosen (`ValueLimit.Step.NUMBER`). It takes its place among the settings, so all shards give it one number |

**Fix.** Each leader looks through its limits once, 64 to a millisecond, and sends that step for those that have no number (`LimitNumbering`). A new leader so finishes what another began.

The fix met a second fault. A partition that had yet to begin the rules dropped a numbered answer, and these come just when that is likely. It now holds them until it can log them.
They would still be lost with its leader, so partition 0 first waits until every other has committed the venue with the new rules.

**Still true.** The stand-ins count from the numbering on, so for one window they lack the earlier fills. The owner and each shard keep theirs.
With three partitions or more, one whose leader dies while it holds an answer misses that limit of a third's. Partition 0 has it, so this shows only if that and the owner are away together.
A setting that a maker sends in those milliseconds can be missed in the same way, with two partitions too.

**Test.** The last three of `PartitionsAcrossUpgradeTest`. Each fails without its part: the numbering and the holding, the wait, and keeping the fills. The tester's script, with the real 0.7.0, now fills 800.
