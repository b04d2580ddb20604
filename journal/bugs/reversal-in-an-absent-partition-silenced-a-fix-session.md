# A reversal in an absent partition silenced a whole FIX session

**Found by** a model tester, on real processes with two partitions.

**How it showed.** A drop copy came back after an old partial fill had been reversed, while that account's partition was away. It got no byte in 30 s: no reply to its Logon, and no fill of its other accounts.

**Cause.** A trade cancel must say whether its order is open, and only funds may know. The session's cursor had passed the reversal, so a block sealed before the answer would have lost it in a failover. No block was sealed, and nothing is sent that is not in one.

| Option | |
|---|---|
| Give up after a while, and say that the order is over | A wrong answer about an open order |
| Hold the stored cursor before the reversal | The notices behind it in the same lane would be told twice |
| Store the reversal as owed | Chosen |

**Fix.** `OwedReversals` keeps a reversal that has to wait in the session store, and the next connection takes it up, also after a reset. Reversals wait only for earlier ones of the same partition.
A gateway of 0.7.0 cannot load the records, so this starts with `upgrade finalize`.

**Cost.** About 60 bytes in the store for each reversal that needs funds. Trade cancels of different partitions may change places.

**Test.** `SoundAccountsTest.aTradeCancelThatNeedsThePartitionWaitsAloneAndComesOnce`, with the planted bug `owed-reversal-silences-a-session`.
