# `process replace --timeout 30` took over a minute

Seen by a model tester, with the partitions cut from each other.

**Cause.** The client library waits until every partition has an action, for its own minute. Only then did the command tell the survivors itself.

**Fix.** That wait is also bounded by `--timeout`, down to 20 s. Other actions keep the minute, since they have no second way, and would only end in doubt.

**Test.** `LostMemberTest.theSurvivorsInASecondPartitionAreToldAlthoughTheyAreCutFromTheFirst` takes this path, but asserts nothing about time.

**Cost.** None.
