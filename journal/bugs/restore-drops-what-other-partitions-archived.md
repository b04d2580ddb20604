# A restore dropped confirmed withdrawals that the archive held

Found by a model tester that had not written the code.

**How it showed.** Two partitions, eight clients withdrawing, a clean `down` and a restore: 3 of 1,030 confirmed withdrawals were gone. With one partition stopped
earlier, all that the other had paid meanwhile was gone.

**Cause.** A restore ended every log at the stamp of the shortest. A later entry may have taken results that came from entries which the shortest archive lacks, and nothing said whether it had.

**Fix.** With several partitions, a batch that takes feedback now logs how far that feedback had come, and one that follows a new venue logs where that was decided (`PartitionDependencies`).
Shards pass a stamp only once every partition has, so a later mark proves that the shortest log went on. If there is none, every log is replayed to its own end. If there is,
nothing later is kept, since even the first orders could meet orders whose cancels are lost. The restore says which it did. Orders that are kept in this way are matched
in the new history.

The stamps in funds' state would not do, since a cursor also passes results that have nothing for its partition.

**Tests.** `RestoreTest.whatOnePartitionAcknowledgedAfterTheOtherHadStoppedIsKept`, and for the other outcome `itGoesOnAcrossEachPartitionThatWasAddedSinceTheBackup`.

**Cost.** 15 bytes in each batch with feedback, with several partitions. Logs of earlier releases have no marks, and end as before. If a site is lost and two archives end within
the few milliseconds that feedback takes, a kept order can meet one whose cancel was lost.
