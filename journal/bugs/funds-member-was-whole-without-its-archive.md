# A funds member was whole without its archive

Found by reading, by the model that gave ["whole" its meaning](disks-replaced-in-turn-lost-the-ledger.md).

**How it showed.** `ready-to-stop` let a member go while the others' archives lacked what follows the last backup, so with an archive on each host its last copy could go.
And as soon as a bucket was named, it left out every archive, although a host's folder could still have the only copy of a segment.

**Cause.** Only settlement's archive counted, since an archive of the funds log may lack its start for good. A bucket was taken to hold everything from the moment that it was named.

**Fix.** A member is whole once it has read back its archive from the last backup on, and can write to it. With `archive_funds_log` it is also judged as settlement is, which now
[allows for a gap that nobody can fill](gap-in-the-archive-blocked-every-move.md). A bucket excuses the wait only where the command sees that the host's folder has no segments.

A model tester broke the first version by turning that setting on one member at a time: the others had no archive, and so could not say that they lacked its start. They now answer from their logs.

**Tests.** `ArchivingTest`, `WholeCopiesTest.aBackupDoesNotMakeAnUnmountedArchivePassForTheStorage` and `BucketMoveTest.aTwinMayNotGoWhileItsFolderHasWhatTheBucketLacks`.

**Cost.** `ready-to-stop` waits until the other members have read their archives since their own starts. `restart` does not.
