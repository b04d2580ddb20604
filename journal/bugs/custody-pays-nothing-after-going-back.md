# Custody paid nothing once the old venue was brought back

**Found by** a model tester.

**How it showed.** Custody had read a restored venue's feed. After `--supersede` at the old venue, its cursor got `superseded` for ever.

**Cause.** A history with a higher number was taken to be the one that goes on. Epochs give that order, and histories do not.

**Fix.** A venue notes the highest later history that has claimed its witness. Once it has the claim again, HTTP and the streams answer that history with `history_ended`.
A restore that never claimed is unknown to it, so custody's rules and the example now also drop a cursor that is `superseded`. That is safe, since the epoch still keeps an old venue out.

**Test.** `PayoutLogTest.custodyPaysNothingThatIsBookedByHandAndFollowsTheOldVenueBack`.
