# A FIX order held every later cancel while the session's tape was away

**Found** by a model tester that had not written the code, by killing the partition that stored a session.

**How it showed.** One new order, or one part of a mass cancel, waited for the tape, and the cancels behind it never reached a partition that was well. The session was dropped, and the orders stayed.

**Cause.** Nothing may overtake a request that waits for its record on the tape, whatever its account.

**Fix.** After two seconds, cancels of accounts in other partitions than the tape's pass what waits. Their own accounts' orders and replaces before them, which have not left, are refused as `shard_recovering`, so each account's order is kept.

**Test.** `FixAbsentPartitionTest.nothingThatWaitsForTheSessionStoreHoldsUpTheOtherAccountsCancels`.

**Cost.** The orders and replaces that a cancel passes are refused, and have to be sent again.
