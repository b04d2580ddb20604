# `process replace` from an older cluster file crashed halfway

Found by a model tester that had not written the code, on real processes.

**How it showed.** An added partition had no leader, and the command ran in a folder from before that partition. It gave the survivors the new address, and then ended with a stack trace. Its file lacked the successor, so `pack` had nothing for it.

**Cause.** With no leader it added only the successor to the file, which then had one member of three.

**Fix.** A file that lacks the member takes the processes that it lacks from the funds log.

**Test.** `LostMemberTest.aMemberOfAPartitionThatTheClusterFileLacksIsReplacedWithNoLeader`.

**Cost.** None.
