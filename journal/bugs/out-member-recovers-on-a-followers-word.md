# A member that was out recovered behind what its leader counted

Found by the model, once it had a replacement and a member's return in one run. It was not staged on real processes.

**How it showed.** A joining member synced an entry, lost its disk, and recovered on the word of the follower, which lacked the entry. The follower then synced it and lost its disk too. The leader, whose own sync had still not ended, committed on those two reports.

**Cause.** A member that is out took the word of any that had recovered.

**Fix.** It takes only the leader's, and otherwise hears from both.

**Test.** The model's switch `FOLLOWER_VOUCHES`, and `ReplacedMachineTest.itsLogDoesNotExcuseAMemberThatWasOut`, whose check is again that the member does not recover.

**Cost.** None: only a leader can mark it in.
