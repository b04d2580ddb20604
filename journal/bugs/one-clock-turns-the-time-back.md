# One member's clock became the venue's time, and expired orders traded

Found by model testers that had not written the code.

**How it showed.** A member whose machine had been suspended for 30 s led with the time at which it had stopped, though all wall clocks were right.
And two members that restarted without the third, one with a clock 20 s behind, went on with that clock. In both cases an order was accepted after its
`valid_until`, and traded with one that had expired.

**Cause.** The venue's time runs on the monotonic clock, which does not count a suspension. The member took the difference for a step of all wall
clocks, which is doubted for up to a minute, and never looked at the others' time. At the restart, the guess between two clocks was used as if it were known.

**Fix.** A leap of the wall clock holds the leader until another member has answered, and adds what the system says that it slept, which also
covers a host with all three members. A later time that another member is sure of, and that its wall clock bears out, is taken at once.
While the time rests on the earlier of two clocks over a second apart, an order is refused if its own deadline, or any open order's, lies between them.
Refusing all orders then was tried first, and the simulator rightly failed it: a venue that has lost one member for good must trade on with a wrong clock. Taking the later clock instead was rejected: stamps
never go back, so one that is a month ahead would spoil the venue's time for a month.

If all three members are suspended and no system knows of it, that is still a step of all clocks, and is doubted.

**Tests.** `RemovalTest`, and `VenueClockTest` with the simulated world's new `Host.suspend`.

**Cost.** Availability: with one member away, a restart of the other two and a wrong clock, such orders are refused as `not_ready` until an operator mends
one of these. Cancels and reads go on. A leap of the leader's clock holds requests for one round trip. The leader reads the wall clock twice a turn.
