# A healing that was cut short left the venue down

Found by a model tester that had not written the code, on real processes.

**How it showed.** The leader moved a lost member to a spare's machine. Before the spare was told to start it, another member was killed for 31 s. With everything running again there was no leader, and the old machine was not heard.

**Cause.** Only a leader finished a move, and [there can be none](old-disk-leads-with-a-replaced-machine.md) until the successor runs.

**Fix.** A member that has no leader also asks the spare to start a member that is out and has moved there, once the other survivor gives the same address. Only a leader begins a move.

**Tests.** In `MemberReplacementTest`, `withNoLeaderAMoveIsFinishedOnceTheOtherSurvivorKnowsOfIt` and `withNoLeaderNoMoveIsBegun`.

**Cost.** None. If both survivors have restarted, they first wait for `replace_member_ms` again.
