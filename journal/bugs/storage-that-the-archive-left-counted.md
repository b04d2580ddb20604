# Storage that the archive was moved from passed for it

**Found by** a model tester, on real processes.

**How it showed.** The archive was copied to other storage, as the manual said. A restore from the first storage opened with no override, and both venues paid.

**Cause.** That storage is exactly what a stopped venue leaves, so only the venue that moves can tell the difference.

**Fix.** The copy brings the original's marks along. A member that finds its own from another place takes it back there, and looks for a notice (`MarkKeeper`). If it cannot reach the original, it stays down and says what to delete. `kestrel archive` does the same for a bucket's old endpoint.

An archive that is put back in its own place, or whose owner was changed, stops nobody: the original then [fails the restored venue's check](notice-went-to-an-image-of-the-archive.md).

**Cost.** A move that unmounts the original has one more step. Each look at a folder also reads its marks.

**Test.** `PredecessorsTest.aMemberThatStartsOnACopyTakesBackItsMarkInTheOriginal` and the two after it, and `OldClusterTest.aVenueOnACopyOfItsArchiveStaysDownWhileTheOriginalPassesForIt`.
