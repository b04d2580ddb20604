# A steadily slow clock dated trades back after two members restarted

Found by a model tester that had not written the code, on real processes.

**How it showed.** With a member out, and another's clock 12 s slow, the two restarted after 12 s. Trades were then dated 12 s before their orders were sent.

**Cause.** Of two clocks that differ, members took the one nearer to the log's last stamp. That is the slow one whenever its error is under twice the downtime.

**Fix.** Each already keeps its clock's skew for [the lease](old-disk-leads-with-a-replaced-machine.md), and now tells it with its time. If the two skews explain the difference, the clock that was right before is taken.
A clock that goes wrong while both are down leaves no such trace, and two clocks cannot outvote each other. The earlier rule then holds, with its refusals.

**Tests.** In `VenueClockTest`, `twoMembersThatStartApartPassOverAClockThatWasAsSlowBefore` and `aClockThatWasOnceSlowDoesNotMakeAFastOneBelievable`.

**Cost.** One more field in a message between members.
