# Lists and a first backup needed an absent partition

**Found by** reading what the manual listed as waiting.

**How it showed.** While one funds partition was away, `balances` and `orders` printed nothing for a minute and failed, and no command read one healthy account. A venue with no backup yet could take none.

**Cause.** The lists read the partitions in order. A backup took an absent partition's state from the last backup.

**Fix.** The lists print the other partitions' rows first, and say which partition they wait for. They still wait, since a failover looks the same for a moment, and a list that ended early could pass for whole. `--account N` asks one partition.
A first backup takes the absent partition's log from its first entry.

**A wrong guess.** That the order log has all of a new venue's entries. It has none from before a partition's handover to it, so those come from the archive.

**Not changed.** A partition that `partition add` made has no first entry, so it needs a backup from after its fork.

**Test.** `AbsentPartitionCommandsTest`.
