# A cured link in the simulator kept its backlog

Found by a simulator seed, on the order log's branch.

**How it showed.** Frames of two dead members reached a matching process for 6 s after its narrow link was cured.

**Cause.** The cure released only what open ends had sent.

**Fix.** It releases what closed ends had sent too.

**Test.** `WorldTest.aNarrowLinkThatIsCuredPassesAtOnceWhatAClosedEndHadSent`.
