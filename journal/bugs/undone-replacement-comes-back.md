# A replacement that had been undone came back

Found by a model tester that had not written the code.

**How it showed.** With no leader, a member was replaced and then given its address back. Another that had been down since between the two started, the first move was logged, and the healthy member stopped.

**Cause.** A relocation counted as settled only while the member's enrolment differed from the one that it was given over.

**Fix.** It is also dropped on meeting a process that has counted more of that member's moves. A gateway's moves were at first not counted, so its undone move still came back. They now are.

**Test.** `MemberAddressesTest`.
