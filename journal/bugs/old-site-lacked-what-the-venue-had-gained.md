# The old site could not be the standby of a venue that had grown

**Found by** a model tester, on real processes.

**How it showed.** After a promotion and `partition add`, `standby init --out OLD` succeeded, and `up` there never did. The venue had no standby until the folder was cleared by hand. Gateways and matching processes that had been added were left out with no word.

**Cause.** To keep the old site's addresses, `StandbyFolder` kept its list of processes, and never compared that with the live site's.

**Options.** Refusing, and asking for `--hosts`, would have changed every address that clients have of that site. It would also have refused a venue with one more gateway, which worked before.

**Fix.** `StandbyProcesses` works out what a new standby would get. The old processes keep their names and addresses, and those that are missing are added on the old site's hosts, at ports above all that either site has there. The command names each. Members of a log that the venue does not use are left out.

**Cost.** None.

**Test.** `StandbyFolderTest.anOldSiteKeepsItsAddressesAndGetsTheProcessesThatTheVenueHasGained`.
