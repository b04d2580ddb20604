# `audit` excused old fees in another partition's entry

**Found by** a model, by reading, and staged in a doctored ledger. No real run has made a wrong fee.

**How it showed.** A late trade under the old fees passed for 2 s after they had changed, if its entry had another partition's stamp. With the first partition's, it was named as not checked.
A trade that was matched at once was a violation in either.

**Cause.** The moment that a partition has to hear of a halt or a freeze excused every doubt. But a shard charges by its own terms, which it takes in the order of stamps.

**Fix.** That moment excuses no fee.

**Test.** `PlantedFaultTest.anotherPartitionHasNoMomentToHearOfNewFees`.

**Cost.** A change of fees amid a sweep now asks for a review with several partitions, as it did with one.

**Left.** Before the replayed stretch, a halt or a freeze still has its 2 s. The ledger of a partition that had heard is the same as that of one which had not, so no check of it can tell them apart.
