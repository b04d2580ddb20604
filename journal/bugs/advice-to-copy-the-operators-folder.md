# Two commands advised copying the operator's keys to a server

**Found** by a model tester that followed the runbook for `partition add`.

**How it showed.** For a member on another host, the command said to copy "this folder, without data/". That folder has the operator's key and the authority's, which the manual keeps off the servers.
`process add` and `process replace` said the same.

**Cause.** The messages were older than `pack`.

**Fix.** All three name `kestrel pack`.

**Test.** `ProcessCommandsTest.anotherHostIsToGetAPackedFolderAndNotTheOperatorsKeys`. The message of `partition add` has none.
