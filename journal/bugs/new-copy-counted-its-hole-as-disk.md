# A new copy counted its log's whole history as used disk

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Every order was `disk_full` for a moment on any move, and for good if the other twin then stopped.

**Cause.** A copy that starts from a snapshot has a hole from 0 up to it, and the log counted from its start to its end.

**Fix.** `Holes` finds what no file covers when a log is opened, and follows repairs and trimming. The budget leaves that out.

**Tests.** `LogTest.aHoleTakesNoDiskUntilItIsFilled`. The drill `DISKS_IN_TURN` holds what each copy counts against what its disk has.

**Cost.** Opening a log looks for its holes.
