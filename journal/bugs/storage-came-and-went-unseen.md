# Storage that came and went before its first use left the mount point as the archive

Found by a model tester that had not written the code, in the fix for [a mount point that passed for the archive](mount-point-passed-for-the-archive.md).

**How it showed.** The archive's storage was mounted after the first start, and unmounted before a process had stored a segment. Settlement trimmed its log into the mount point,
and with the storage back `trades` failed. An idle twin did the same after the other had used the storage.

**Cause.** A process looked for a mount only at its start, and forgot one that it saw at any other time. Two more cases followed from reading. Storage that was seen but could not be
written to left no trace. And the count of visits was first raised after a segment was stored, so storage that was mounted in between vouched for a segment that lay beneath it.

**Fix.** One rule in `ArchiveVisits`: a log is trimmed only by a folder that the process claimed before it stored there, and that shows the claim afterwards. Any sight of a mount is
recorded in the data folder, and from then on only a mount can be claimed. Until it has a claim, a process looks twice a second.

**No fix is possible** for storage that no process ever sees: its mount point is, in every respect, the plain folder that a cluster on one machine uses. Nothing is deleted then. Storage that is later
mounted over the folder counts as away, and the process now says to unmount it and copy the folder.

**Tests.** `ArchivingTest.storageThatCameAndWentBeforeItsFirstUseLeavesNoArchive` and `storageThatIsMountedOverTheFirstSegmentDoesNotVouchForIt`.

**Cost.** A process with no claim reads the mount table twice a second, on a worker. An operator who tries a mount and then wants the plain folder must delete the marks.
