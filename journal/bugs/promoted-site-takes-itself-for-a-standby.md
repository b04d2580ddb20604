# A promoted site took itself for a standby after a restart

**Found by** a model tester, on real processes.

**How it showed.** Its new standby and the witness were lost, and it was restarted. `standby detach --force` refused the folder, so the only site stayed down.

**Cause.** A member found out that it had been promoted only in a turn in which it was admitted, and it had no lease.

**Fix.** A member whose log says that its site runs the venue finds out without being admitted.

**Test.** `SiteEndingsTest.aPromotedSiteThatRestartsWithNoLeaseCanBeDetached`.
