# Orders with a label and an expiry time ran matching out of memory

**Found by** a model tester that had not written the code, on real processes, with one key and no fault.

**How it showed.** 3.6 million such orders were rested and cancelled on one shard after another. On the seventh, both matching processes ended with `OutOfMemoryError`.
With a heap of 512 MiB, 1.4 million on one pair were enough. Nothing was lost.

**Cause.** The [room for books](books-in-turn-exhausted-matching.md) counted 144 bytes for an order. One that is tracked, as all through FIX, HTTP and WebSocket are, or that expires
also has rows in two more tables, which keep their largest size too.

**Fix.** A twin reports the most such orders that it has held, beside the most orders. Funds counts its open ones by shard, and `BookRoom` adds both up in bytes. These are all of a shard's tables that grow with its orders.

The tester's arithmetic also showed that two partitions could make 125% of the room: each could use its half of a shard's places while the other was using them all. So a twin also reports
how many are taken, and a shard that has none free counts as growing for every partition. What is admitted before a report arrives comes out of the heap's spare part.

Another model tester then found that with a small matching heap one key's tracked orders reached this room before the key reached its share of any table, and shut the other keys out.
So a key now also has its share of the room, in bytes (`CapacityTest.oneKeysTrackedOrdersLeaveOthersRoomInAMatchingProcess`).
A third found that this first held the orders of all processes against the room of one. Each process now counts only its own shards' (`ordersInOneMatchingProcessTakeNoneOfAnothersRoom`).
So does [a key's share](keys-share-of-one-process-counted-in-another.md).

**Cost.** A process holds fewer such orders: 17 million in the default heap, where it was promised 39. Each counts for both tables, also if it uses one. The report of memory between processes has three more fields, and is sent again as a book grows or shrinks.

**Test.** `CapacityTest.ordersThatAreTrackedOrExpireTakeMoreOfTheirProcess` and `aPartitionGetsNoPlacesThatAnotherIsUsing`.
