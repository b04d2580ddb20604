# Late commits, or two wrong clocks, stretched the lease of two members

Suspected by a model reviewer from reading, and staged by another model on simulated machines.

**How it showed.** With a member out, an old disk recovered beside a replaced machine after the successor had counted, if both their clocks had been set back: they had only to wait until the clocks passed the last commit again.
Two clocks that leapt ahead let a successor count at once. With sound clocks, a commit that took 10 s made the lease 10 s longer.
And two members that lost power just after a long cut between them stayed down, although they had committed since.

**Cause.** Only wall clocks timed the lease. A clock's skew was measured against the stamp of a commit as it was learned, so its delay passed for skew. A disk knows only of the commits that a later entry tells of, and an idle leader wrote that entry after 2 s.

**Fix.** The lease is also over once either member has run for 30 s without a new entry, by its monotonic clock, and a successor needs the survivor to have run so for 33 s. Skew is measured against the venue's clock. A leader logs its first commit at once.
The first two only narrow when a member may recover, and the third is an ordinary entry, so the model is unchanged.

**What is left.** Both clocks are set back to within 30 s of the last commit, and both processes start then, one on an old disk and the other on the replaced machine, out of reach of the rest.
All that they can read is then the same as after a power cut of two true members, so no rule can refuse one and allow the other.

**Tests.** In `ReplacedMachineTest`: `norIfBothClocksAreSetBack`, `itsSuccessorIsNotHurriedByTwoClocksThatLeapAhead`, `aLateCommitDoesNotLengthenTheLease` and `theFirstCommitAfterALongCutIsALeaseAtOnce`.

**Cost.** While a member is out, a successor also waits until 33 s after the survivor's last start. An answer to a recovering member has one more field.
