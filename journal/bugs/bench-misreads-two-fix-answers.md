# The load generator misread two answers that FIX may give

**Found** by a model tester, whose `chaos random --door all --partitions 2 --seed 12` stopped in three runs of three. The second fault showed once the first was mended.

**How it showed.** The run ended with "got a reject: shard_recovering retry=Y". After that, it reported six `too_late` rejects as out of turn, following a reconnect.

**Cause.** Two fixes for this release changed what a session may be told, and the generator's FIX client was not taught. A cancel that is turned down while its order's status cannot be had gets a BusinessMessageReject.
And a `too_late` [may wait for the request's copy](fix-cancel-that-passed-its-tape-loses-its-targets-name.md). The second could have failed `ChaosFaultsTest` now and then.

**Fix.** Such a reject is read as its cancel's or replace's denial, which the checker then holds to having no effect. Any other still ends the run.
`LateRejects` moves only the `too_late` of a request that had no answer at a Logon, and the checker is unchanged. Ids outside the range of hashes would also have avoided the wait, but would have changed the workload to pass.

**Test.** `FixReportsTest`, which needs the new code to compile. The command above was run again.

**Cost.** After a reconnect, the events of an account with such a request reach the checker a round trip later.
