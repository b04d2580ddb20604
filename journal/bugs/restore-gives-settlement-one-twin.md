# A restore gave settlement one twin

Found by a model tester that had not written the code.

**How it showed.** `process remove settlement-0`, a backup, `process add`, a move to the new process, and a restore. Settlement had one twin, the audit passed, and
`shard move settlement` ended one funds leader after another.

**Cause.** If any twin was on a process that the backup lacked, all were placed as for a new cluster, which gives settlement the processes of that role. `MoveTwin` took two holders for granted.

**Fix.** A restore keeps every twin that it can, and gives each missing one to the process that is furthest from the other twin. For venues that are already so,
the funds leader adds a second twin by itself, and a move is declined until it has.

**Tests.** `RestoreTest.twinsOfProcessesThatTheBackupLacksGoToOthers`, `StandingTest.theOnlyTwinOfAServiceIsNotMoved`, and the simulator's
`ReplacementTest.aServiceThatWasGivenOneTwinGetsASecond`. A venue that 0.4.0 had restored so got its second twin on its first start.

**Cost.** Such a venue copies a twin at its first start, and declines moves of that service meanwhile.
