# A command's count did not survive a failover

**Found by** a model tester, on real processes.

**How it showed.** The leader was killed while `key cancel-orders` removed a million orders. All went, but the command printed, and `operations` recorded, only those that the next leader had removed.
A `deposit` that was run once spoke of "an earlier run", and so could a custody request be marked `repeated` the first time that it was sent.

**Cause.** The client sends a call again until it has an answer. Funds could not tell that copy from a new call, and its count was in the leader's memory.

| Option | Verdict |
|---|---|
| Say "at least" after a resend | True, but the record of an emergency action should be exact |
| A new field in both calls | Gateways of 0.6.0 close a connection that sends it, and a client does not know the venue's rules |
| Draw the call's id at random, from 2^40 up | Chosen. No message changes, and old clients, which count from 1, are never taken for each other |

**Fix.** From the rules of 0.7.0, funds logs what each such call has done, in the batch that does it (`CallCounts`). It keeps the last 16,384 calls, in about 1 MB. Before `upgrade finalize` the counts are as they were.

**Test.** `KeyOrdersTest.aCallThatIsSentAgainAfterAFailoverCountsWhatItsFirstCopyCancelled`, and `TransferTest.onlyRowsThatAnotherCallDecidedCountAsRepeated`.
