# A replaced machine vouched for a restarted member

Found by two model testers that had not written the code.

**How it showed.** After healing or `process replace`, a deposit was confirmed on the successor and one survivor. All lost power, with a torn write on that survivor, and the old machine
started before its successor. A leader was elected without the deposit.

**Cause.** A starting member dialled its peers where its cluster file said, and filed their answers by name.

**Fix.** Members keep all moves on their disks and tell each other, and a replaced machine is not heard: see [replaced machines](../replaced-machines.md).

**Test.** `ReplacedMachineTest.itsWordDoesNotStandForItsSuccessorsAfterALossOfPower`.

**Cost.** The file `relocations` has more fields, and a member syncs it whenever a process is enrolled. Two messages changed.
