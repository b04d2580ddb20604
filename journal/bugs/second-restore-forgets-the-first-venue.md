# A restore of a restored venue forgot whom it must end

**Found by** two model testers, on real processes.

**How it showed.** A venue was restored, backed up before it opened, and restored again. That opened with no override, and paid beside the first venue, or beside its promoted standby.

**Cause.** A backup in the archive lacked the list of old archives, no restore inherited the old witness, and an old archive that was away at the second restore was dropped.

**Fix.** Every backup carries the notes, and a restore whose log still owes the notice inherits all of them. If the backup does not name the old cluster, as those already taken may not, the venue opens only on the operator's word. That is also so for a bucket, whose key may not go into the archive.

**Test.** `PredecessorsTest`.
