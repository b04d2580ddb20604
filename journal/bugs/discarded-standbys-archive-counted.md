# A discarded standby's archive passed for the promoted one's

**Found by** a model tester, on real processes.

**How it showed.** One standby was discarded, and a second promoted. A restore that named the first one's archive opened, and paid beside the second.

**Cause.** A mark named its site by number, which every standby of one site shares.

**Fix.** Once a site is promoted, its marks have the time of that, as the log does. An archive counts for a promoted site only with such a mark.

**Test.** `PredecessorsTest.aDiscardedStandbysArchiveDoesNotPassForThePromotedOnes`.
