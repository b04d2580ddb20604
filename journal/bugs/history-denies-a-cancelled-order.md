# `history` said that a cancelled order had never been

**Found by** a model tester of 0.5.0, on real processes with default settings.

**How it showed.** An order was acknowledged and cancelled. A few million requests later, `history` said that the account had no such order, and no file held it.

**Cause.** The funds log was archived only after a backup, and `history` read only the ledger and the shards' logs.

**Fix.** The funds log is [archived from a venue's creation](../one-archiver.md), for 30 days. `history` searches it and replays the order's shard, and where a part is missing says that it cannot tell.

**Tests.** `OrderRecordTest` and `FundsArchivingTest`.

**Cost.** 25 bytes a request on the archive's storage, and a sync there each second. An archive that stays away now stops a venue that has no backup too.
