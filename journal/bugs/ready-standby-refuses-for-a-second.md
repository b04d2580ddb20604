# A standby that had just said `ready` refused its promotion

**Found by** `StandbyTest.aStandbyMayLackWhatTheLiveSitesLedgerHasLostAndNoMore`, once, on a crowded host.

**How it showed.** Its ledger had just been mended. `standby status` said `ready`, and `standby promote` then said that it had no whole copy of the ledger.

**Cause,** by reading. Each funds member asks the site's other processes once a second, at its own times. The commands took the word of the member that lagged least, which changes from one call to the next.

**Fix.** They prefer a member that has found no shortfall, since any one can begin a promotion.

**Test.** `SitesViewTest`.
