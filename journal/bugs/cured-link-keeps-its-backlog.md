# A cured link in the simulator kept its backlog

<<<<<<< HEAD
Found by a simulator seed, on the order log's branch.

**How it showed.** Frames of two dead members reached a matching process for 6 s after its narrow link was cured.

**Cause.** The cure released only what open ends had sent.

**Fix.** It releases what closed ends had sent too.

**Test.** `WorldTest.aNarrowLinkThatIsCuredPassesAtOnceWhatAClosedEndHadSent`.
=======
**Found by** `sim --seed 131 --fix --stops` at `e32f381a`: a lone survivor stayed down although it had everything.

**Cause.** The fault is the simulator's. When a narrow link is cured, it releases what is queued, but only from connections' open ends. Two members had already closed theirs, so their old frames trickled on to a matching process for 6 s more, 278 of them from one member.
That process still heard the dead run of a member, and so could not say that it would hear no more. The roll call was right to wait.

**Fix.** Commit `a713ddcc` also releases what a closed end had sent. With it the same seed, at the same commit, goes on 0.3 s after the loss and passes.
It is on the branch `cured-link-backlog`, and not in 0.6.0, since it changes the story of other seeds and came too late for them to be run.
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
