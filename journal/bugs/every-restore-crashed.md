# Every restore crashed, in one day's builds

**Found** by an outside check, whose run ends with a restore. No release had it.

**Cause.** The leader began to read the time for each message, to notice its own stalls. A restore hands the leader one message, its remark, in a context that
had no clock and threw `a new log holds no request`. The simulator's restores write no remark, so its seeds passed.

**Fix.** That context gives the time of the entry that it writes, so any code of the leader may ask.

**Tests.** Each system test that restores fails without it. `EndedHistoryTest` was seen to.
