# A folder that was renamed and given another owner was taken for a copy

**Found by** a model tester, on real processes, in [the fix for moves by hand](storage-that-the-archive-left-counted.md).

**How it showed.** After `mv` and `chown -R` of a stopped venue's folder, its funds members stayed down.

**Cause.** They knew their storage by a time of change or by its path, and both had changed.

**Fix.** The same inode on the same machine's device counts too.

**Test.** `PredecessorsTest.aFolderThatIsRenamedAndGivenToAnotherOwnerIsNoCopy`.
