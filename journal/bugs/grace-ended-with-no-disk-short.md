# The grace for resuming clients ended with no disk short

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A client that was away for 20 s was told of a gap, where 30 are promised.

**Cause.** All of the grace was dropped once a process held a quarter of its budget. It also held up to twice the grace, and so got there sooner.

**Fix.** The log is kept for the grace and a sixteenth. At three quarters of the budget the oldest part goes first. What only the grace holds is left out when orders are refused for the disk, so it never brings that about.
A first fix gave way at 70% for that, which was less than the manual promised.

**Test.** `RetentionTest.theGraceLastsUntilTheDiskIsNearlyShort` and `theGraceGivesWayOnlyAtThreeQuartersAndHasNoOrderRefused`.

**Cost.** The grace can fill three quarters of the budget, where it was dropped at a quarter.
