# A standby's process on a new machine was never dialled

**Found by** a model tester, on real processes.

**How it showed.** It was given a new address in `cluster.toml`, as the manual says, and was called live. After a switch, the loss of its twin stopped trading.

**Cause.** Processes learn addresses from the funds log, and a standby logs nothing.

**Fix.** `up` at a standby gives the members the new address, as `process replace` does when there is no leader (`StandbyMoves`). They keep it, pass it on, shut out the old machine, and log it after a promotion. A standby is not ready while a process reports to a member that has failed to dial it for 5 s.

**Test.** `StandbySwitchTest.processesOfAStandbyThatHaveMovedCoverForTheOthers`.
