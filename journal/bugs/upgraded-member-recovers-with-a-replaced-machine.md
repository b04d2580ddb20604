# At the first start after an upgrade, a replaced machine could vouch

Found by reading.

**How it showed.** In a staged group, two members with the files of `a553feb1` recovered on the word of a machine that had been replaced, and stayed recovered once they learned that.

**Cause.** That release kept logged moves only in the state, which loads later than a member recovers.

**Fix.** A member whose `term` file is an earlier release's recovers afresh at any move, until it has caught up with a leader, which has loaded its state. The file keeps that across restarts.

**Test.** `ReplacedMachineTest.membersOfAnEarlierReleaseRecoverAgainOnceTheirStateTellsOfTheMove`.

**Cost.** At most one more election, at that start, in a venue that has replaced a member.
