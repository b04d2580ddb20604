# While a disk was short, one key ended every key's FIX cancels

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** One session's refused orders filled the 64 MiB that tapes may write while orders are refused. No session could then report a cancel, or log on.

**Cause.** All keys shared that reserve.

**Fix.** A key may use only as much of it as is still free.

**Test.** `SessionStoreTest.whileADiskIsShortOneKeyCannotUseUpWhatAllMayWrite`.

**Cost.** One key can use only half of the reserve.
