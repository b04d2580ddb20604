# `ready-to-stop` said yes to two that cover for each other

Found by three model testers that had not written the code.

**How it showed.** Both of two members, or of two gateways, got a yes, and with both stopped nothing was answered. One had been paused when it was asked, or they were a standby's, or one host's cluster file lacked the other.

**Cause.** A process that did not answer was taken to serve nobody, and needed no lease. A standby has no leader to log one. And the covers came from the cluster file.

**Fix.** A silent process gets a yes only if its machine refuses the connection. Where no lease can be logged, the process keeps it itself, and every asker looks for those. Covers come from the funds log.
A logged lease for a silent process was dropped on paper: nothing could time it without comparing clocks.

**Tests.** In `StopLeaseTest`, `anOlderClusterFileHidesNoProcessAndAPausedOneGetsNoYes` and `atAStandbyTooOnlyOneOfTwoMayStop`.

**Cost.** A process that hangs, or whose machine is out of reach, gets no yes. `restart` and `process remove` still take it, once no funds member hears from it. A gateway that is down delays each command by 3 s.
