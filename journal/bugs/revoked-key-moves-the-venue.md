# With a revoked key, `standby promote` and `detach` acted and then failed

**Found by** a model tester, on real processes.

**How it showed.** Each exited with `bad_key`, after the change.

**Cause.** The change goes by the cluster's secret, and the key was first used to record it.

**Fix.** `init`, `detach` and `promote` check the key first, unless the site has stopped. A record that fails afterwards is reported, and does not fail the command.

**Test.** `StandbyAwayTest.commandsThatWouldDoHarmAreRefusedBeforeTheyChangeAnything`.
