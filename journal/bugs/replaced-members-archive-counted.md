# A replaced member's archive counted as watched

**Found by** a model tester, on real processes.

**How it showed.** Each host had its own archive, and one funds member was replaced. Two venues were restored, each from two of the four archives. Both opened and paid.

**Cause.** A mark named the member and not the machine, so two pairs of marks need have no archive in common.

**Fix.** A mark has its member's address, and the moves that it knows of. Two marks must be of machines that no mark calls replaced. All three names are needed too, since a new machine at the old address is no move.

**Cost.** With an archive on each host, a restore that lacks one funds host's needs `--without-notice`.

**Test.** `PredecessorsTest.theArchivesOfReplacedMembersDoNotPass` and `theArchivesOfSomeMembersDoNotPass`.
