# A copy of the default witness passed for the original

**Found by** a model tester, from public reports of reused inode numbers.

**How it showed.** A cluster and its witness were deleted and unpacked from last night's copy. ext4 gave the folder its old inode number, and the same money was confirmed twice under one epoch.

**Cause.** The witness was bound to that number alone.

**Fix.** It holds an empty file whose name is its own time of birth, and no copy of that is born at the same time. The time is not in the witness's name, which the funds log fixes, so venues of 0.7.0 gain the mark at their first use, and can still go back.
The folder's own time would not do: where a file system keeps none, Java gives the last change. `venue witness` refuses such a copy by its path too.

Other storage that does not outlast what it must is now refused when it is named: memory, for a real venue, and the archive's own prefix in a bucket.

**Still true.** A copy that is merged into the original folder keeps the mark. So does a witness of 0.7.0 that was copied before it had one.

**Test.** `WitnessPlaceTest`.
