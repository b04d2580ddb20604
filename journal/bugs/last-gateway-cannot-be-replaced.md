# The last gateway's machine could not be replaced

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With every gateway lost, `process replace` and `process add` timed out. Only a machine at the old address helped.

**Cause.** A new address is an operator's action, and those pass through a gateway.

**Fix.** If no gateway answers, the command gives the address to the leader of partition 0, by the cluster's secret, in the way that a lost funds member's is given. It goes on once that is logged.

**Test.** `LostMemberTest.theOnlyGatewayCanBeReplaced`.

**Cost.** The command first waits 20 s for a gateway. An address that is logged this way has no key's name, and is not in `operations`.
