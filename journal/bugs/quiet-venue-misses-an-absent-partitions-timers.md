# An absent partition's timers, pauses and long work stood still

**Seen.** On a venue where nobody traded, an order that a timer of 1 s guarded still traded 4.5 s after its partition had fallen silent. Three more faults were of the same kind:
a timer that was confirmed just before the silence guarded nothing, a breaker's pause did not end without partition 0, and a long sweep stopped with the partition that had begun it.

**Causes and fixes.**

- A partition owed the order log a batch only once another had traded, or its leader's link had timed out. Now one whose timers run owes a batch every 200 ms. That is five empty batches a second on an idle venue.
  The link's silence would have cost no writes, but a leader that is heard and cannot commit would have passed for present.
- `OverdueBatches` also asked whether a leader was heard with the order log's own count of time, in place of the process's clock. That is why the first symptom came and went with the processes' age.
- A timer's start is now answered only once the order log has it, and the timer runs from that answer. With one partition nothing changes.
- Another partition ends a pause that is a second overdue. Its `END_PAUSE` gets no answer, since partition 0 counts every prompt's answer as its own.
- The entry that records an absence has each shard go on with its work, under the stamp of a partition that is present.

**Tests.** `AbsentPartitionTest` has one for each.
