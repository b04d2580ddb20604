# Reads of the ledger succeeded and lacked what had been confirmed

Found by a model tester that had not written the code.

**How it showed.** `/v1/history` lacked a reported fill in 5 of 251 reads. With two partitions cut from each other, `statement`, `ledger` and `audit` left out an acknowledged deposit.
The post-trade WebSocket said `"more":false` for as long as settlement's first twin was stalled.

**Cause.** Each reader ended at the least of the leaders' commits. But a follower may learn of a commit, and feed the shards, before its leader does, and an idle partition stays behind until another asks it to go on.
The feed took the first twin's answer.

**Fix.** `ToldStamp` asks each partition's members for their last entry with work for a lane, committed or not, and takes the latest from any two that have recovered. Every reader, the audit and `backup` demand that stamp of every partition and wait for it.
Asking the leader for its last entry would not do, since it may have been deposed. When a twin says that the ledger ends, the feed asks the other too.

Two first tries were wrong. With the stamp of the very last entry, each read made an idle partition log an empty entry, which the next read then demanded of the others, so a venue at rest never stopped
taking snapshots; only entries with work for a lane count now. And `backup` asked for the stamp before it fetched the snapshots. Settlement's had then passed later entries, and `RunbookTest` restored a venue that stopped with `broken invariant`.
A model tester found the same for the shards' snapshots; a backup's check now holds their inputs against the funds logs.

**Tests.** `CurrentReadsTest`. The tester's script found no fill missing in 1,491 reads.

**Cost.** A new message between processes. A read waits for one commit more at most, and may make an idle partition log an empty entry. A feed that has caught up asks two twins.
