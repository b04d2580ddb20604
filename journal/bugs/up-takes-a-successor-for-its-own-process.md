# `up` on a machine that had been replaced said that the cluster was live

Found by a model tester that had not written the code.

**How it showed.** The lost machine returned, and `up` there exited with 0 while its funds member ended with "has been replaced".

**Cause.** The probe asks by name and follows the address in the funds log, and its answer was joined to the local process.

**Fix.** An answer from another address says nothing of a process on this machine.

**Test.** `LostMemberTest.aReplacedMemberThatIsStartedAgainIsNotTakenForItsSuccessor`.

**Cost.** None known.
