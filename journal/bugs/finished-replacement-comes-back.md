# A funds member lost acknowledged entries to a replacement that came back

Found by a model that ran fresh simulator seeds: `sim --seed 928456870147 --fix` at `c9182aae`, "the funds-2 log differs".

**How it showed.** A member fetched a snapshot, was killed, started again, and acknowledged entries. After a later power loss it had that snapshot and an empty log.
Another member had an old disk just then, and the two committed another entry at the same place.

**Cause.** `replacement.ready` means that the log is as good as deleted. The kill came between its renaming to a snapshot and the folder's sync. The next start saw the new name, and
synced nothing. The power loss undid the rename, and the start after it deleted the log again. Release 0.4.0 has the same code.

**Fix.** Each start syncs the snapshots' folder, as it already did the log's.

**Test.** `CutReplacementTest` kills a replacement at each step, and cuts the power after the next start.

**Cost.** One sync of a folder for each service at its start.
