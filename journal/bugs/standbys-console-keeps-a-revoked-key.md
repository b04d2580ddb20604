# A standby's console did not sign a revoked key out

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** At a healthy standby, a revoked or mistyped key got `not_ready`, which the page words as "Trading has stopped".

**Cause.** With no lease, every key that failed was told that the gateway was out of touch.

**Fix.** A revocation, a wrong secret and too little access are final however old the keys are, and get 401 or 403. An unknown name gets 401 at a standby.
While funds has no leader it still gets `not_ready`, which is then true.

**No fix is possible** for a gateway that is cut off with one member, or a detached standby's. Nothing tells it of a revocation, so that key still sees which processes run, as anyone does from `/ready`.

**Cost.** A key that was issued a moment ago may be turned away by a standby that lags.

**Test.** `StandbyConsoleTest`.
