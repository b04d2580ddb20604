# `force-recover` never took its own code while orders kept expiring

Found by a model tester that had not written the code.

**How it showed.** One of two partitions had lost two disks, and the gateways were stopped. The sound partition's orders went on expiring, each run listed more lost "requests", and five codes in a row were turned down.

**Cause.** The code is a hash of the list, and the list had every removal that followed the cut. Timers that fire once the gateways have stopped would do the same.

**Fix.** Removals that only time brings are left out. Nobody asked for them, and a restore cancels every order anyway.

**Test.** `LossesTest`.

**Cost.** None known.
