# A funds member stopped when its log was closed during a repair

**Found by** a model reviewer, in seed 13667422772916 of `sim --fix`, at `0733a783`. A member started with a damaged log, and stopped at once with an index out of bounds. Nothing was lost.

**Cause.** `LogRepairer` was reading the entries from its own tail copy or archive when the log was closed, which made it forget the position. It then compared the chain at that position
before it asked whether the log was still open.

**Fix.** It asks first.

**Test.** `StoreTest.aRepairWhoseLogIsClosedWhileItReadsItsTailCopyOnlyFails`, which fails alike without the fix. The seed fails at that commit, and passes there with only this change.
