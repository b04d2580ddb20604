# `hand-over --to` did not know a member that the cluster file lacked

Found by a model, as it wrote the missing test of an earlier fix.

**How it showed.** From a host whose file predates a `partition add`, it said that there is no such process.

**Cause.** The hand-over itself asked the funds log, but its default partition came from the file.

**Fix.** That comes from the log too.

**Test.** `ProcessCommandsTest.anOlderClusterFileHidesNoPartitionOrHostFromAHandOverOrARestart`.

**Cost.** None.
