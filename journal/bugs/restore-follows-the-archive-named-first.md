# A restore followed whichever history's archive was named first

Found by a model tester that had not written the code, in the fix for [a restored venue's archive](restored-venue-cannot-use-the-old-archive-storage.md).

**How it showed.** A venue was restored with `--until` to undo a wrong deposit, and then paid a withdrawal. A second restore was given the old archive, and then a renamed copy of the later one.
It exited with 0, the deposit was back, and the withdrawal was gone.

**Cause.** Both histories follow on from the same entry, and the replay took the first archive that could go on. The first fix sorted folders by the number in their names, which a bucket or a copy lacks.

**Fix.** `ArchiveCopies` reads all archives side by side. Where they differ, it follows the entry that begins a history, and refuses unless exactly one does. Names and order no longer count.
An archive that has dropped its history's first entry never shows that place, so a restored venue's archive now has its history's tag in each file, and a tag that the replay does not lead to is refused.
A `history-N` with no funds log has no tag to show, so its name stands in; a model tester of the fix saw that by reading. At first the name also overruled files, and another tester had a sound `history-0` refused. A third had one with no funds log refused, so that name now counts for nothing (`ArchivedLogsTest.aFolderOfTheFirstHistoryNeedsNoFundsLog`).
The undone part of the old archive is no longer reported as a gap.

Two restores of one history are refused, where the later folder used to win: it may have been a trial.

Left: the archive of a venue that 0.4.0 restored has neither mark. It is refused where it overlaps the other, but passes for a gap, with a warning, if it starts after that one's end.

**Tests.** `ArchivedLogsTest`. They replace `HistoryFoldersTest`'s test of the sorting.

**Cost.** A restore reads every archive that is named, and not only the first. Three bytes of an archived file's preamble are no longer zeros.
