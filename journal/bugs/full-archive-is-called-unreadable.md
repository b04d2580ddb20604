# A full archive was called unreadable

Seen once by a model tester, and explained by reading.

**How it showed.** `up` said that members cannot read part of the funds log in their archive, which was merely full.

**Cause.** A copy that cannot write its archive is no more whole than one that cannot read it, and both had one sentence, which named only the second.

**Fix.** The sentence names both, and says to check for room.

**Test.** `WholeCopiesTest.aBackupDoesNotMakeAnUnmountedArchivePassForTheStorage` has a member that cannot write its archive.

**Cost.** None.
