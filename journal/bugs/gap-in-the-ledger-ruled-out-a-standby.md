# A gap in the ledger ruled out a standby

**Found by** a model, while it fixed [backups of such a venue](gap-in-the-ledger-stopped-every-copy.md).

**How it showed.** `standby init` refused a venue that had lost a file of its ledger for good.

**Cause.** A standby with a hole in its ledger is never ready, and it could not tell the live site's from one of its own.

**Fix.** `standby init` notes how many bytes it could not copy, and each twin reports how many its archive lacks. A standby that lacks no more than that is ready.

**Cost.** One more field in a process's status.

**Test.** `StandbySwitchTest.aStandbyMayLackWhatTheLiveSitesLedgerHasLostAndNoMore`.
