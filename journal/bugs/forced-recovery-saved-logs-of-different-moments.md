# A forced recovery saved logs of different moments

**Found by** the full CI, in one run of three on a busy host: `BackupTest.aForcedRecoveryOfAPartitionUndoesNothingThatTheOrderLogHas`. Its logs were lost, so the cause was found by reading, and then forced.

**How it showed.** After `force-recover` of partition 1 of 2 and a restore, `up` failed: "a copy of the funds-0 log differs from what was consumed". The backup had passed its check.

**Cause.** `force-recover` ended each sound log where one survey had found it. A survey's processes answer at different times, and the sound logs do not stand still: during an absence, partition 0 commits up to 200 batches a second, to end expired orders.
If the order log answered a few milliseconds after partition 0, it had taken a batch that the saved partition lacked. The restore then began the new history in that batch's place.

The first guess was the new design of backups. That was wrong: an ordinary backup has every log commit one stamp before it copies, and `force-recover` never did. The frequent batches only made an old race likely.

| Option | Verdict |
|---|---|
| Have every sound log commit one stamp, as a backup does | The order log may be unable to: a batch that relies on a lost one of partition 0 is never ordered |
| Cut at the earliest of the logs' stamps | An idle partition's is old, so acknowledged requests would be dropped |
| Ask the logs in the order in which they read each other | They read in a circle, through the shards |
| **Fix the stamp first, and survey until each log has passed it, or has the same end twice** | Chosen (`SoundLogs`). It needs no log to commit anything |

**The same mistake elsewhere in the command.** These are from reading, and are mended with it. None has a test of its own.

- A leader that had just been elected counted as sound, though it might not yet know all that had committed.
- A partition that answered later than a shard seemed to have taken results that no shard held, which moved the cut. The shards' ends now come from a later survey than the partitions'.
- A snapshot could be kept that had passed entries later than the backup's stamp.

Every backup now also fails, and saves nothing, if its order log has taken more of a partition than was copied.

**Test.** `BackupTest.aForcedRecoveryKeepsOneHistoryThoughASoundPartitionAnswersBeforeTheOrderLog` has both logs commit between their answers, in every survey. Without the fix it fails with the message above.
