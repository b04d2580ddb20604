# The archive from before a restore by 0.4.0 passed for a gap

Found by a model that read [the fix for tagged archives](restore-takes-an-ended-history-for-a-gap.md), and then staged on real processes.

**How it showed.** Release 0.4.0 restored an early backup, and the venue was upgraded. Its next backup was restored with both histories' archives, of which the old one had dropped its first files.
The command warned of a gap that was none. With several partitions, a gap also makes it leave out the entries that follow the shortest log's end.

**Cause.** Neither archive has a history's tag, and they shared no position at which their checksums could differ.

**Fix.** Stamps rise along a log. An archive that begins after the replay's end, with an earlier stamp than the replay's last entry, is of another history. It is refused by name, like one whose checksums differ.

**Left.** That shows nothing if the old cluster ran on until all that its archive kept was later than the restored venue's last entry. The command then warns of a gap, and says what it leaves out.

**Test.** `ArchivedLogsTest.anUntaggedHistoryThatHoldsOnlyLaterPositionsIsToldFromAGap`.

**Cost.** None known.
