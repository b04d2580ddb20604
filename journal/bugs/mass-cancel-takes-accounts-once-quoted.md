# A FIX mass cancel took every account that its session had ever quoted

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A session quoted an account and pulled the ladder. Its later mass cancel without `Account`, or its cancel on disconnect, cancelled another session's orders there.

**Cause.** The tape knew only which pairs had been quoted, and who had quoted last. It did not know whether a ladder still stood, or a quote was on its way.

**Fix.** The session counts its standing levels on each pair, and notes a quote on the tape from before it leaves until its report. So a ladder that is pulled, filled, cancelled, replaced or refused frees its account.
After a gap, the levels of a pair that was in use are counted from funds' listing. A first version only looked whether there were any, and a model tester showed that such a ladder kept its account once it had filled.
Where no count can be had, a ladder counts until the next quote or removal: if a level ended during the listing, after a reset that gives up a gap, and in an earlier release's record.

**Test.** `FixLaddersTest`, and `FixGapTest.aMassCancelTakesOnlyTheAccountsWhoseLaddersOutlastedTheGap`.

**Cost.** Two more fields in the pair's record, and up to three such records of about 8 bytes for each quote.
