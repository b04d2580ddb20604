# Some unreadable sectors were never mended

Found by a model tester that had not written the code, with a loop device whose sectors fail until they are written, in the fix for [an unreadable sector](unreadable-sector-stopped-every-start.md).

**How it showed.** With a bad first or last sector in a segment, the process fetched the entries and then ended with `cannot write`, after every start. A bad sector in the
archive was never mended, although other copies had its entries, and for the funds log nothing said so until a restore failed. After a few seconds of failed writes, ext4 could leave
the end of the growing file unreadable in the same way, and funds never archived again.

**Cause.** To change a part of a page the kernel first reads it, so a header or an end of a file never reached the sector. And only data folders took a failed read for damage: the archive
took it for storage that is away.

**Fix.** `ChannelFile` repeats a failed write as one of whole pages, and then gives the file its size back. Processes open an archive's folder as they do their data folders, and so does `restore`,
which then goes on from another archive, or stops there and says that there is a gap.

Two leads from reading the same fix were real too. A read that failed only once made an intact snapshot look like another release's, which ended the process; it is now read again.
And searches of the ledger did not check that each block follows the one before, so a recycled file's old entries could have passed where a write was lost.

**Tests.** `FolderDiskTest.aWriteToAPartOfAnUnreadablePageCuresIt`, `ClusterFolderTest.whatCannotBeReadInTheArchiveIsDamageForProcessesAndRestores`, `SnapshotsTest.aReadThatFailsOnceCostsNeitherTheSnapshotNorTheProcess` and `LogFilesTest`.
That the archive is opened so was shown only by the tester's script, which needs a device.

**Cost.** An archive whose reads fail while its folder can still be listed is reported as damaged, and not as away.
