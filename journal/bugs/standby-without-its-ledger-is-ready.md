# A standby without its ledger was `ready`

**Found by** a model tester, on real processes.

**How it showed.** It was packed and started as the manual said, and promoted. `trades` then failed at position 0.

**Cause.** `pack` leaves the archive out, the manual did not say to copy it, and a restore's guard did not cover a standby. Readiness asked only for a live twin.

**Fix.** A first start without the ledger is refused, and says what to copy. A standby whose every settlement twin has a hole is not ready.

**Test.** `StandbyFolderTest.itDoesNotStartWithoutTheLedgerThatItWasGiven`.
