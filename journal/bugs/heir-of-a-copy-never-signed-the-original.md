# A venue that was restored from a copy never signed the original

**Found by** a model tester, on real processes, in [an earlier fix](venue-opened-on-a-word-was-never-ended.md).

**How it showed.** It opened with `--without-notice`. The original archive came back and was restored too, and both paid.

**Cause.** A backup in the archive names only the folder around it.

**Fix.** `restore` also notes the folders that the copy's marks name, for funds to try once the venue is open. Buckets [came later](heir-of-a-buckets-copy-never-signed-the-original.md).

**Test.** `PredecessorsTest.aVenueThatWasRestoredFromACopySignsTheOriginalThatComesBack`.
