# Settlement counted as whole without the old ledger

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With an archive on each host, the only twin that had the old ledger was replaced and never asked again: 38 of 156 segments were left. A move also ended with segments missing.

**Cause.** "Whole" ignored the archive, a move took a pass that had not yet met a gap for a finished one, and only the first peer was asked.

**Fix.** Settlement is whole only once its archive has been read back from the ledger's start to its log. Every peer is asked in turn, and a retired twin runs on until both others are whole.
Pins need only the log, or a long first pass would fill the shards' disks.

**Cost.** A lost twin is replaced later if the survivor has just started. An archive can also be damaged for good, so once a disk is short a whole log is enough: replacing deletes nothing.

**Tests.** The drills `SETTLEMENT_IN_TURN` and `DISKS_IN_TURN`, with an archive on each host, which the simulator did not have.
