# A record of orders that was lost with both twins raised no alarm

**Found by** a model, by reading, and then staged on real processes.

**How it showed.** Both twins of a shard were lost with their archives, and the shard was rebuilt. Reads named the gap in its record of orders, but `audit` passed and `status` said nothing.

**Cause.** Only the twins' data folders knew how far back the record went. The new twins took the rebuild for its beginning.

**Fix.** `shard rebuild` gives them the inventory from the last backup, with the snapshot. It takes none from a backup of another history or site, whose record may never have come here.

That alone would have failed the audit of a venue whose archive was intact. An archive trails its log, so a recent backup's snapshot can lie past its end, and the rebuild then left a gap.
It now goes back to a snapshot that the archive reaches, if that costs at most 1 GiB of log. At the default `resume_grace_ms` it already preferred one that old.

**Not taken.** Making the whole record again from the funds log. The shard would not trade until weeks of requests had been replayed.

**Test.** `LostShardTest.aRebuildGoesBackToWhereTheRecordEndsAndMissesOneThatIsLost`, which fails without either half.

**Cost.** The offer of a snapshot is up to 2 KB longer. A venue that has no backup from this release, and is rebuilt from a checkpoint that outlived the record, has nothing to learn the record's start from.
