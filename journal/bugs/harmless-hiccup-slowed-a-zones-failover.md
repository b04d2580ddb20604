# A harmless hiccup slowed a zone's failover for a minute

**Found by** `verify/cuts zone` on an idle host. The first cut of a run cost 92, 42 and 126 ms in three runs, and later cuts 42 to 59.

**Cause.** A follower that has suspected a zone which was only slow goes by the leader's own threshold for the next minute. It did so even if its suspicion had deposed nobody.
The script cuts two or three seconds after it has handed the leads over, when that threshold is still 120 ms. A follower seconds another after two thirds of it. So the two slow runs fit one distrustful follower, and two.
All first leaders are in the first zone, and its processes are cold as the traffic starts, less than a minute before the cut. That hiccup is inferred, since one that causes no election leaves no note.

**Fix.** Only a hiccup that cost an election is remembered. An election's note now also says whether the leader's zone was suspected.

**Test.** `SilenceCostTest.aHiccupThatCausedNoElectionDoesNotSlowTheNextLossOfTheZone`.
