# A FIX session on a cut-off gateway reported nothing after a split

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A gateway was cut from funds while a partition was added. A session there placed orders through the other gateway, and never got a report of them.

**Cause.** The session took the gateway's listing for as new as its client's, since it compared only pairs and assets. It then stored its short numbers under a wrong count of splits, and knew none of its requests for its own.

**Fix.** A listing with fewer partitions is older. A sender is now only a partition and a short number, and earlier tapes are read that way too.

**Test.** `FixResumeTest.aGatewayThatHasNotHeardOfANewPartitionStillReportsTheSessionsOrders`.

**Cost.** None known.
