# A leader was told that it could stop before it was in maintenance

Found by `StopLeaseTest`, once, on a loaded host.

**How it showed.** A leader stopped on the word of `ready-to-stop`, and no member had noted its maintenance. When a second member was lost, the first could not rejoin, and trading stayed down. Nothing was lost.

**Cause, from the notes and the code.** A process that is not live may stop at once. A leader hands over for its lease, and that hand-over took two elections, in which it was probably not live.

**Two fixes that were wrong.** The first remembered that the member had been seen live, so one that then died made the command time out. The second waited until it had not been live for 3 s.
That only made the bug rarer: once the moment was staged, the command said "funds-0 can stop" after those 3 s. `restart` would likewise have stopped the last running member of a partition with no leader.

**Fix.** No clock decides. A member says whether it has recovered, and so votes. If it has, it needs maintenance, unless it is marked out already. The maintenance must also be its own, which was not checked.
And a process that took its lease while it served nobody, and so named no covers, now waits for any cover whose lease is older.

**Test.** `StopLeaseTest.aMemberBetweenLeadersMayStopOnlyOnceItIsInMaintenance` cuts the member's links to the other two, which makes the moment last. It failed with the second fix.
