# `process remove` wrote a cluster file without later processes

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A partition was added from one host, and a spare removed from another. That host's file was copied everywhere, as the runbook says. After the next stop, nothing started the new partition.

**Cause.** `process remove` and `partition add --abort` wrote their own file less what went. The commands that add start from the funds log.

**Fix.** These two do as well, and count the remaining gateways and matching processes from it.

**Test.** `ProcessCommandsTest.aRemovalFromAnOlderClusterFileKeepsTheProcessesThatCameLater`. The abort's case has no test of its own.

**Cost.** None known.
