# A new member that was given its name back skipped recovery

Suspected by a model tester from reading, and staged in the simulator.

**How it showed.** A new partition's member was cut off at the fork, replaced, and given its name back. It then counted at once, although the other machine could have voted and synced under that name.

**Cause.** A member that has run since before its group could vote skips recovery. That looked only at whether the process had restarted.

**Fix.** The life that a split's witnesses name includes how often the member's name has moved. A standby's member, which skips recovery at a promotion, must catch up with the live site again after each move of its name.

**Test.** `GrowthTest.aNewMemberThatIsGivenItsNameBackRecoversBeforeItVotes`. The standby's half is by reading.

**Cost.** None.
