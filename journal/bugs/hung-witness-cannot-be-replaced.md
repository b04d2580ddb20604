# A witness that had hung for six minutes could not be replaced

**Found by** a model tester, with a preloaded library that blocks calls for good.

**Cause.** Each poll that hung kept one of 32 workers. With none left, no errand started, even for another place.

**Fix.** Each place has its own workers. A full pool also grows, after an eighth of the time for which it has been stuck, so a mount that is made anew is found again. That costs about a hundred threads in a year; a fixed gap would cost them without bound. The sites' witness and the archive's poller share this.

**Test.** `StorageProbeWorkersTest`.
