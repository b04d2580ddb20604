# A restore saw a gap in a mended archive

Found by a model tester that had not written the code.

**How it showed.** The last file of the archived funds log was overwritten with garbage that was longer than the log. The members mended it, and
`audit` and `down` succeeded. `restore` then said that a gap cut later entries off. With several partitions it would also have left out the other
partitions' later entries, which is what it does beside a real gap.

**Cause.** `ArchiveCopies` judged by the file's size. Mending writes the entries back, and leaves what lies after them.

**Fix.** A gap is judged by entries. `Remainder` tries each position after the last readable entry. An entry carries the chain before it, so it can be checked
alone. There is a gap if one is found, or if a later file exists. Otherwise the bytes are garbage: the restore keeps the other partitions' entries, and says up to when the
archive is whole, since garbage can also lie where the last entries were.

| Not chosen | Why |
|---|---|
| Also cutting the file to its length when it is mended | Three members grow one file with no lock, which is safe because they only write the same bytes at the same places. A member that was paused between finding the end and cutting would cut off what the others had archived, and perhaps trimmed, meanwhile |
| A checksum at every position | Random bytes often claim a length of megabytes. Only positions with a possible stamp of that partition are summed, about one in 2,000 |

**Tests.** `ArchivedLogsTest.garbageAfterTheLastEntryIsNoGapAndKeepsOtherPartitionsLaterEntries`, and `damageBeforeTheLastEntryOfTheLastFileIsAGap` for the other side.
