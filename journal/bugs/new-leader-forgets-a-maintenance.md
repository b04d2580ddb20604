# A new leader forgot a maintenance

Found by a model tester that was given the [removal of the keeper](replaced-keeper-makes-a-second-venue.md) to break, which had caused it.

**How it showed.** After a yes, a stop and a hand-over, the member was marked out in 3 s, and then healed onto a spare.

**Cause.** Maintenance was no longer logged, and the member told only its leader.

**Fix.** It tells both others. The logged lease would not do, since one that has lapsed stays in the venue.

**Test.** `MaintenanceTest.aLaterLeaderWaitsForItToo`.
