# A venue that was restored from a copy of a bucket never signed the original

**Found by** a model tester, from reading [the fix for folders](heir-of-a-copy-never-signed-the-original.md), and staged in a unit test by a model.

**How it showed.** It opened with `--without-notice`. The original came back and learnt nothing of it, so a second restore from there would have opened beside it. So it went for a folder that had been copied into a bucket.

**Cause.** `restore` read marks only in folders, and followed only those that name folders.

**Fix.** `Originals` reads the marks of every archive in reach. A bucket that they name is noted with the copy's key, for funds to try once the venue is open. A replica is often in another region, which a request's signature covers, so a mark now has the bucket's region.

**What no fix can close.** With no key that the original takes, the venue cannot write there, and is one that [never reaches the old archive](venue-opened-on-a-word-was-never-ended.md). `restore` names the file to put a key in.

**Cost.** The marks' format changed. No release has them.

**Test.** `PredecessorsTest.aVenueThatWasRestoredFromACopyOfABucketSignsTheOriginalThatComesBack` and the one after it.
