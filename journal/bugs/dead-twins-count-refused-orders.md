# A dead twin's last count had resting orders refused

**Found by** a model, by reading.

**How it showed.** On real processes with two partitions, a matching process was filled, restarted with a heap of 150 MiB in place of 160, and killed. The books were then emptied, and an order that could rest was still
refused as `at_capacity`. With the heap unchanged it did not show: counts are rounded down, so the places must exceed the room.

**Cause.** With several partitions, funds learns from each twin [how many places are taken](tracked-orders-exhausted-matching.md). It kept a twin's last count until that twin returned or was replaced.

**Fix.** A twin that is away or behind is taken to hold what a live twin of its shard does, as it will once it has caught up. Its own heap still bounds the places. With no live twin, its last count stands.

**Cost.** None.

**Test.** `ClusterMemoryTest.aTwinThatIsNotLiveIsTakenToHoldWhatTheLiveOneDoes`.
