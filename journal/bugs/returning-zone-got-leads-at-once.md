# A zone that came back was given leads at once

**Found by** a zone's cut of 15 s on separate machines.

**How it showed.** Leads moved 0.5 and 3.5 s after the cut ended, once to a member that had only just caught up. That cost more than the cut.

**Cause.** Leaders wait ten seconds before they even out the zones. That wait began when the lost zone had too few leaders, and so had passed before it returned.

**Fix.** It begins when a member of the emptier zone is well. A member that has just returned also does not count as steadier for ten seconds.

**Test.** `ZoneBalanceTest.aZoneThatWasAwayForLongGetsNoLeadInItsFirstSeconds`.
