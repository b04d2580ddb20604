# Four small wrong answers

**Found** by a model tester that had not written the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a gap, a replace was accepted with the lock 0 | The client waits for the shard's event to report such a replace, and did not keep funds' answer | It keeps the lock, in checkpoints too | `OwnBooksTest.aReplaceThatWaitsForItsEventIsAnsweredWithItsLockWhenTheClientStops` |
| A client that stopped gave such a replace no answer | It reported only unanswered requests | It reports it as accepted | The same |
| `history` hid an open order whose id had traded on another shard | It read only the shards with trades | It reads all | `ControlsTest` |
| `/v1/depth` called a listed pair unknown | Market data took the venue from a member that was behind | The question waits, and then fails retryably | `MarketDataTest` |

**Cost.** Checkpoints have version 4, which earlier clients cannot read. `history` without `--pair` always searches every shard.
