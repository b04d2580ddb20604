# The console said what was not so

Found by a model tester that had not written the code.

| How it showed | Cause | Now |
|---|---|---|
| With two funds members down it blamed its gateway, and showed dead processes as live | A gateway with no lease cannot check a key, and refuses the page | The top line says that trading has stopped unless this gateway alone is cut off, and every process is `unknown` |
| "Nothing trades", although one pair was opened after `venue halt` | It looked only at the venue's flag | It counts the open pairs |
| "Orders are refused" for shards with no pair | It counted every shard | Only those with a pair |
| A lost spare hid a halted pair | The first trouble ended the sentence | Both are said |
| A reversed trade looked as if it stood | The mark was not read | It is shown |
| "No recent trades" when they could not be read | The API leaves out what the ledger cannot vouch for | It claims nothing about earlier trades, and names a missing settlement |
| A freeze or an error stayed under an account after it had ended | The account was drawn once | It is asked for again |

Serving the page's state with no lease was rejected, since a revoked key could then read it.

**Tests.** `ConsoleTest.showsHaltsAndFreezes` and `theVerdictCountsOnlyShardsWithPairsAndHidesNoHalt`, and `ConsoleTroubleTest.aReversalAndThenNoFunds`. The wording for no trades has no test.

**Cost.** The page reads the account that it shows again and again.
