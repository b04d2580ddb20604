# The feeds, a first move to a spare and a shard's rebuild needed an absent partition

**Found** by two model testers that had not written the code, on real processes with one of two partitions killed.

| How it showed | Cause | Fix |
|---|---|---|
| Custody got 504 from `/v1/ledger`, and paid no confirmed withdrawal of the sound partition. The feed of orders failed too | A feed's last page waited for every partition of the key's accounts | It waits for the order log, and for the partitions that answer. A transfer is confirmed only once that log has it, and whatever the absent one adds comes after the cursor |
| `shard move` to a spare that had never had a twin was silent for a minute, and failed | It enrols the spare first, and that action waited for every partition | Enrolling and dismissing pass an absent partition, as the move itself does |
| `shard rebuild` never began | It waited for every partition to commit. An empty twin also waited for the absent one's first entries, and so neither said that it was stuck nor took a snapshot | It passes over an absent partition, and such a twin takes the snapshot |

**The trap in the rebuild.** The wait also kept the command from choosing a snapshot that lies past what the absent partition has read of the shard's log. That partition would then never have got its results.
The command now works out that place from the partition's last backup and the copies of its batches in the order log. The backup's snapshot alone would have been safe, but is often older than the shard's in the same backup, so that none would fit.

**Not taken.** Having the waiting twin say that it stays down. `up` would then fail on a new venue whose last partition is slow to elect.

**Cost.** While a partition hangs, a feed's last page takes half a second more. A rebuild reads the order log since the last backup once more.

**Tests.** `AbsentPartitionApiTest.aKeyOfAllAccountsReadsBothFeedsWhileAPartitionIsAway` and `ShardRebuildTest.aShardIsRebuiltAndMovedWhileAPartitionIsAway`.
