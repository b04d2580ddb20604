# A distant funds member was never marked in under load

**Found by** a model tester that had not written the code, as a lead from reading, and staged on simulated machines.

**How it showed.** A member that had been marked out came back over a link with 40 ms of delay. It followed the log, but stayed `recovering` for as long as the load lasted,
so the loss of either other member would have stopped trading.

**Cause.** It had to come within one block of the commit, 256 KiB by default. A member is always as far behind as the bytes that are on their way.

**Fix.** It is also marked in once it has synced a commit that is at most `mark_out_ms` old. Safety never rested on the distance: a commit needs two members that have synced it.

**Cost.** If another member stops just then, commits wait until this one has made up its lag.

**Test.** `ConsensusTest.aDistantMemberIsLetInAlthoughTheLoadNeverLetsItComeNear`.
