# The simulator spoiled two members at once

**Found** by the fresh seeds for the release: three of 2,000 failed. Two had this cause, 620022188440 and 771047831000 with `--fix`, at `b826c071`.

**How it showed.** A new partition stayed down, saying that two members had lost their logs. That is the promised answer to two bad disks, in a run that was meant to have one at a time.

**Cause.** A member's snapshots had all been deleted while it ran. The simulator took the process's own list of snapshots for the truth, called that copy sound, and struck a second member.

**Fix.** A copy is sound only if its disk has a snapshot too, or its log from the start. A run's end asks the same of every copy, so that check is stricter.

**Test.** Both seeds pass now. A model that did not write the change agreed that no promise was broken, and found the simulator as strict.

**Cost.** A second disk is struck a little later in such runs.
