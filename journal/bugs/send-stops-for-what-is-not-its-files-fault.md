# `send` stopped for three things that need not stop it

**Found** by a model tester that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| With several connections and `--reports`, it failed after all had been matched, if a shard that it did not use was down. A job that then ran it again would place every order twice | It ended with a `sync` of the whole venue | Each connection waits only for the shards of the file's pairs, up to where the others are |
| It stopped halfway at a row with `cancel_on_disconnect_ms` and a wrong account | Any failure of the timer ended the command | That row is rejected, as it is without the timer |
| While partition 0 was down, it passed on no cancel of the others' accounts | It asked partition 0 alone whether its listing was the latest | While its gateway lacks a partition, `latestMarkets` takes any partition's word. An operator's change is done only once all have it |

**Cost.** Events of the file's accounts on shards that it does not use are no longer waited for at its end.

**Tests.** `EndToEndTest.aFileOutlastsAWrongAccountsTimerAndAShardThatItDoesNotUse` and `AbsentPartitionTest.theLatestListingComesFromAnyPartitionThatIsThere`.
