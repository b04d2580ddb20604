# Two intact members elected no leader after a maintenance

Found by a model tester that had not written the code.

**How it showed.** The third member was killed just as another came back from maintenance. The two that ran had recovered, and stayed without a leader.

**Cause.** The leader had appended *joining*, which needed the third to commit, and from which no keeper could take the member back.

**Fix.** Maintenance is [no longer a phase](replaced-keeper-makes-a-second-venue.md), so a member counts as soon as it has recovered. If the third is lost before it has answered, the member
waits for it or for `process replace`, as after any restart.

**Tests.** In `MaintenanceTest`, `itCountsAsSoonAsItHasRecovered` and `itCountsUntilItStops`.
