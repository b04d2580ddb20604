# `standby losses` listed nothing from the operator's folder

**Found by** a model tester, on real processes.

**How it showed.** After a forced promotion that lost ten orders, `standby losses --old` was given the operator's folder, whose `data/` was as `init` wrote it. It printed the header alone, and succeeded.

**Cause.** Any funds log passed for its member's disk, however old. One such log beside real ones also hid entries that only that member and one other had.

**Fix.** The standby's log and the archive hold only what committed, so a log that ends before either counts as missing. With none left the command fails. Otherwise it warns, and lists all that the others have. `force-recover` asks running members, and so cannot be given an old copy by mistake.

**What stays.** A copy that was made after the last entry of both cannot be told from the disk itself.

**Cost.** A member that really was behind counts as missing too, so the last rows may never have been acknowledged, as the warning says.

**Test.** `AbandonedLogTest`.
