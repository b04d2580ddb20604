# Restoring a venue that has lost a partition

**Decision: each entry of the order log holds the whole batch that it orders** (`BatchCopies`).

## The problem

A model tester killed all three members of partition 1, let partition 0 trade and pay out for 20 s, and restored the venue from its archive. All of those 20 s were undone, the paid withdrawal too. No backup could be taken meanwhile.

The archive trails the commit by a second, so it never got partition 1's last batches. The shards had matched them, and every later result followed from those. The order log had their slices, but not their changes of balances.
So the last state that could be rebuilt was the one before the partition died, however long ago that was. A forced recovery of one partition undid the others' work for the same reason.

## The options

| Option | Cost while all is well | Why not |
|---|---|---|
| Read the dead members' disks | None | They may be what was lost |
| Make up the missing batches from their slices | None | It needs a second way to admit requests, with money that may not be there yet, and cannot bring back receipts or sessions. No checksum would prove the result |
| The order log's leader keeps the last seconds in memory, and logs them when a partition is away | A copy in memory | It fails if that leader dies too, or if the archive lags by more. Each short absence would log a burst, just when the others should not notice |
| Order only what is archived | A second on each result | |
| **Log the whole batch** | The order log grows by the batches' bodies, and so to the size of all the partitions' logs together | |

The slices are not stored twice: the copy refers to those that the entry has for the lanes. The partition's own checksum proves each rebuilt batch, and `audit` compares them with the originals.
The third option is the one to try if the order log's disk or links come to limit the rate.

## What follows from it

- A restore goes on with a partition from the order log where its own archive ends, also across a gap or a fork.
- A forced recovery of a partition undoes nothing that the order log has.
- A backup takes an absent partition from the archive's last backup and the order log.

## A wrong guess

That the order log's leader would now receive more. Its streams were meant to leave out each batch's body, but a test for negative lanes came first, so it had always been sent whole batches. That code is gone.

The rate of a venue of several partitions was not timed again.
