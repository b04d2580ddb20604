# A gateway's old view gave a final answer

**Found** by a model tester that had not written the code, who cut a gateway off while a key, an asset or a pair was added.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a deposed leader, a new key was `bad_key`, and a deposit that had been applied was `unknown_asset` | The gateway's question to funds was an echo, which any process answers | It is a call to the first partition, whose reply leaves only once a batch has committed (`Probe`) |
| A stream ended with 500 at a new pair's first report | The door wrote it with its own gateway's listing, although its client had moved to another | Doors use the later of the two listings, for reads too |
| The same, on the gateway that was cut off | Shards are read apart from the venue, so a report could name a pair that no client had been told of | Such a connection is closed as `not_ready` before the report, and resumes |

**Cost.** While the first partition has no leader, a wrong key or an unknown pair gets 503 in place of its final answer. Each batch of such questions is a
round of the funds log.

**Tests.** `OldViewTest.aLeaderThatCommitsNothingCannotMakeANewKeyBad` and `noReportNamesAPairThatItsClientHasNotBeenToldOf`; `MarketsTest`.
