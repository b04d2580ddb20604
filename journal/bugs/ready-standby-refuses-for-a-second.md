# A standby that had just said `ready` refused its promotion

**Found by** `StandbySwitchTest.aStandbyMayLackWhatTheLiveSitesLedgerHasLostAndNoMore`, twice, on a crowded host.

**How it showed.** Its ledger had just been repaired. `standby status` said `ready`, and `standby promote` then said that it had no whole copy of the ledger.

**Cause.** Each funds member asks the site's other processes once a second, at its own times. The standby's commands took the word of one member. A planned switch is decided by the live site's leader,
which wants the word of two, and hears it later. The command took that leader's first refusal as final. The same held for every passing reason, such as a second's lag or a report that was late.

**A wrong guess.** The first fix, made from reading, had the commands prefer the member that had found no shortfall. That moved `ready` further ahead of the live site's verdict.

**Fix.** Both judge by one rule, `SiteStatus.agreedShortfall`. If the standby has said `ready`, a refusal is final only once it has lasted for 15 s.

**Test.** `SitesViewTest` and `RefusalsTest`.
