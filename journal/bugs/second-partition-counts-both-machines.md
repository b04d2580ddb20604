# `process replace` in a second partition made two leaders

Found by a model tester that had not written the code.

**How it showed.** With the partitions cut from each other, the command succeeded although neither survivor had heard of it. Each survivor then led with one of the two machines, and both sides confirmed requests.

**Cause.** Only the first partition logs a move. And a successor with an empty disk did not know that it was one, so it agreed with the survivors about who the members were.

**Fix.** The command gives the address to each survivor that lacks it, before it writes the cluster file. A member with an empty disk takes answers only from members that dial its machine. Comparing addresses would fail behind proxies.

**Tests.** `ReplacedMachineTest.itsSuccessorWaitsIfNeitherOtherKnows`, and `LostMemberTest.theSurvivorsInASecondPartitionAreToldAlthoughTheyAreCutFromTheFirst`.

**Cost.** `process replace` of a member always needs both others to answer.
