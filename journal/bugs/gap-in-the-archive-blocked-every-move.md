# A gap in the archive blocked every move, and two damaged archives did not mend each other

Found by reading, by the model that made [settlement's archive count](settlement-was-whole-without-the-old-ledger.md).

**How it showed.** With a segment lost from every archive, no twin was ever whole, so `ready-to-stop` and moves of settlement waited for ever. Nothing after the gap was checked or copied either.
Two archives whose damaged places in one file alternated stayed so. With one place each, the later one was mended first.

**Cause.** The check stopped at the first gap until it was filled. A patch must cover the rest of its file, and took all of that from one other copy.

**Fix.** `ArchiveRepairer` takes each piece from whoever has it, its own damaged file included. A copy whose archive is there and lacks the entries says so, and where its next file starts.
Once every other copy has said that, the check goes on after the gap, and asks again each second. The twin is then whole, since it could do without the others, and `status` still names the hole.
A silent copy, one whose storage is away, and one that has bytes after the damage which the asker lacks, all keep it waiting.

**Tests.** `ArchivingTest`, and `WholeCopiesTest.anArchiveThatHasLostItsEndIsUsedAgainOnceTheMarksAreDeleted`, which now also asks `ready-to-stop`.

**Cost.** The answer to `READ_ARCHIVED`, and one more value of `ReplicaIntegrity`.
