# A restored venue took the other old site's storage for its old archive

**Found** by a model tester, by reading. A unit test then showed it.

**How it showed.** A venue that is restored from one site's archive, and runs on the other's storage, inherited files from that storage too. After a forced promotion those hold the abandoned entries.

**Cause.** The processes look for the old archive on their own storage, in case it is the same, and checked nothing.

**Fix.** `inherited.toml` has the old archive's [owner](two-sites-wrote-to-one-archive.md), and the venue's storage counts only with that mark. An old archive with no mark is looked for as before.

**Test.** `EarlierRecordTest.theNewVenuesStorageStandsForTheOldArchiveOnlyIfItIsThatSites`.
