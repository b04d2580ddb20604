# Relays were a single point of failure

Found by a model tester that had not written the code.

**How it showed.** Losing one zone stopped shards that had a twin elsewhere, since `init` had put a relay and its stand-in in that zone. Removing the relays
by the runbook stopped all matching. `ready-to-stop` let the last relay go, and a rolling `restart` of two made the venue refuse orders.

**Cause.** A link that had been given relays could go no other way, and `Readiness` did not know of them.

**Fix.** While neither of its relays answers, a link is dialled directly, and it returns to the usual relay as it does from the stand-in. A relay is ready to stop
once every other has run long enough for its links to have come back.

**Tests.** `RelayTest.dialsDirectlyWhileNoRelayAnswersAndComesBackToOne` and `RelayReadinessTest`.

**Cost.** Without relays, funds members and gateways have as many peers as there are matching processes. A rolling restart takes 9 s for each relay.
