# Each read of a busy account added to the process's memory

**Found by** a model tester.

**How it showed.** 400 reads of a market maker's fills added 181 to 375 MiB to the settlement twins, and its closed orders as much to the matching processes.

**Cause.** A service's JVM puts every array of 64 KiB straight into the old generation, which is collected only when it is full. Each search made its own list of positions and its own answer, and both doubled past that size.

**Fix.** A search keeps only what its page can use. What must be large belongs to the thread and is reused: the block that is read, an index's bucket, a list of positions, the answer.
A page's long entries and a checkpoint's pieces are borrowed from `LargeBuffers`. The same 400 reads now add 9 to 22 MiB to each pair of processes.

Raising the JVM's threshold would have moved the arrays into the young generation, where they bring on the pauses that trading feels.

**Test.** `ReadMemoryTest` requires that a read of fills, of closed orders, and of a feed of long entries allocates under 64 KiB in all. The planted bug is `long-entries-not-reused`.
