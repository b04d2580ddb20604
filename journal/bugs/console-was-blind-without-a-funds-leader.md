# The console was blind without a funds leader

**Found by** a model tester, in a browser.

**How it showed.** Seconds after two funds members died, every process was "unknown", and a reload showed none. A healthy standby's page said that trading had stopped.

**Cause.** A gateway with no lease serves no key, since it may have missed a revocation. A standby's never has one.

**Fix.** If it reaches a funds member, and sees no leader or is a standby's, it gives a key that the member knows as an operator's the processes' names, roles and states, and nothing else.

**Tests.** `ConsoleTroubleTest.aReversalAndThenNoFunds`, and `ConsoleViewTest`.

**Cost.** A gateway that is cut off together with one member, or a detached standby's, can show that list to a key that has been revoked since. Each process's `/ready` tells the same with no key.
