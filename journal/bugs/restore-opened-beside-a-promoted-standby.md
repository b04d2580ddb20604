# A restore opened beside a promoted standby

**Found by** a model tester, on real processes, before the release.

**It showed** as two venues that both took orders. The witness had been away during a planned switch, and the old site's archive was then restored and opened.

**Cause.** A planned switch needs no witness, and told it only once. The restore asked only the witness, although its own log could say that the venue had been handed over. And a witness that the restore could not read got only a warning.

**Fix.** The promoted site tries until the witness knows, after every start too (`PromotionNotice`). A restored venue stays halted if its log was handed over, or if the witness cannot be reached.

**Test.** `StandbyTest.noRestoreOpensBesideAStandbyThatWasPromotedWhileTheWitnessWasAway`.
