# Without hard links, a shorter archive file could replace a longer one

**Found by** a model tester that had not written the code, who saw it happen with no loss.

**How it showed.** Twins that share an archive can store files with the same start and different ends. On a file system without hard links the shorter could come last. The twin that had stored the
longer one may by then have trimmed its log, so the rest was only on the other twin's disk until that archived it again.

**Cause.** A link is what makes a file's name exclusive. Where linking failed, the code looked for the name and then renamed, with nothing to keep the other twin from coming between.

**Fix.** There the look and the rename now happen under a lock on `renaming.lock` in that folder. A twin that finds it held waits for up to 2 s, and then tries again later.
The first version did not wait, so two members that stored at once could pass for a failing archive, and fail an audit or a stop; a model tester of the fix pointed that out.

**Left.** Replacing a file whose first entry cannot be read is still a look and a rename. [A later fix](mended-archive-file-was-replaced-by-a-shorter.md) covers the case in which that could leave a gap.

**Cost.** Storage with neither hard links nor locks can no longer hold the archive, and says so. A twin that is paused with the lock holds up the other's archiving.

**Test.** `FolderDiskTest.withoutHardLinksNoRenameComesBetweenAnothersLookAndItsRename`.
