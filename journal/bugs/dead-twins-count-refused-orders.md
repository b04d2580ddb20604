# A dead twin's last count had resting orders refused

**Found by** a model, by reading.

**How it showed.** With two partitions and a matching process whose room was all made into places, one twin was killed while a book was full. The book was then emptied, and orders that could rest on it were still
refused as `at_capacity`.

**Cause.** With several partitions, funds learns from each twin [how many places are taken](tracked-orders-exhausted-matching.md). It kept a twin's last count until that twin returned or was replaced.

**Fix.** A twin that is away or behind is taken to hold what a live twin of its shard does, as it will once it has caught up. Its own heap still bounds the places. With no live twin, its last count stands.

**Cost.** None.

**Test.** `HeapCensusTest.aTwinThatIsNotLiveIsTakenToHoldWhatTheLiveOneDoes`.
