# `standby promote` said that it could not, and the venue moved

**Found by** a model tester, on real processes.

**How it showed.** One member of the standby refused, while the other two passed the request on. And a standby with no gateway said `ready`, but could not be promoted.

**Cause.** Any one refusal was final. Only the command looked at gateways.

**Fix.** Once a member has taken the request, the command waits 15 s past a refusal, and then says that the promotion may still happen (`Refusals`). The members count a missing gateway as a shortfall, and `--force` checks for one too.

**Test.** `RefusalsTest`, and `StandbyAwayTest.commandsThatWouldDoHarmAreRefusedBeforeTheyChangeAnything`.
