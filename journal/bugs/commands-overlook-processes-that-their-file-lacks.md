# `status` and `upgrade finalize` went by the cluster file

Found by two model testers that had not written the code.

**How it showed.** With a file from before `partition add`, `finalize` did not ask the new members, which ran the old release, and they stopped. After a healing, `status` gave the member's old address.

**Cause.** `Cluster.status` asked the processes of the file. `process replace` checked the file's address for a process that still runs.

**Fix.** All three take the processes from the funds log.

**Test.** `StopLeaseTest.anOlderClusterFileHidesNoProcessAndAPausedOneGetsNoYes`.
