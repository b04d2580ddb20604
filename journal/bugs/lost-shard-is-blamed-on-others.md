# With a shard's twins lost, commands gave the wrong cause

**Found by** a model tester of 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| `up` timed out with no cause | It named a dead end only if both twins reported one, and the other twin may be down | A timeout names any dead end |
| `shard set-aside` called the shard working | It asked only whether a batch had failed | It names the dead end |
| `fills` ended with "no reply from funds" | Every timeout of a call said so, also after refusals | It names the last refusal, and what that means |

**Test.** `LostShardTest`.
