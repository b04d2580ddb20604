# A repair overwrote sound entries with misplaced ones

**Found by** a model, by reading, and then staged in a unit test.

**How it showed.** One twin had lost the header of its first segment. The other had entries of a later position at that place, in the middle of a segment. The first twin wrote those over its own sound entries.

**Cause.** Entries in the wrong place have valid checksums, and only the chain before them tells. `LogRepairer` compares that chain, but at the start of its log it knows it only from the damaged header, so it took any block.

**Fix.** Such an asker says so, and the other copy then proves the block by walking from its own segment's header. Proving every block would read a segment again for each, and would stop two twins with damage in different parts of one segment from mending each other.

**Test.** `StoreTest.aDamagedFirstHeaderIsNotRepairedWithEntriesThatTheTwinHasInTheWrongPlace`, which fails without the fix.
