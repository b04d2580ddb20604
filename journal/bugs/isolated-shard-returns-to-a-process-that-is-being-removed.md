# `process remove` failed for the process of an isolated shard

Found by a model tester that had not written the code.

**How it showed.** The command moved the shard away, and then failed since the process still held twins, on every try.

**Cause.** An empty process on a host of its own is where the funds leader puts an isolated shard.

**Fix.** The command lifts isolation until the process is dismissed and stopped, and notes the shards for a rerun (`IsolationPause`). A mark in the placement would need no rerun,
but released clients refuse a placement with a new field.

**Test.** `ProcessCommandsTest.theProcessOfAnIsolatedShardCanBeRemovedAndTheShardStaysIsolated`.

**Cost.** `operations` shows two more entries for each isolated shard. If the command is killed, the shards stay unisolated until it is run again.
