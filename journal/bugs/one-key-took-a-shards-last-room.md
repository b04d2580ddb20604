# One key took a shard's last room by filling another

**Found by** a model tester, on real processes.

**How it showed.** Two shards shared a process. One key filled the first with stops and cancelled them, filled the second, and then filled the first again. Another key got 5 orders into the second, and then `at_capacity`.

**Cause.** A shard's limit is its own places and the process's spare memory, which all its shards count on. The key took its seven eighths of the second shard's limit, and the first shard's growth then used the last eighth.
The key's share of the whole process did not stop it, since that counts open orders, and not the memory that a shard keeps from ended ones.

**Fix.** A key may not make a shard grow while it has its whole share of another shard of that process. It may still use the places that a shard already has.

To keep an eighth free beside every shard's orders would have been simpler, but would cost a venue with many keys an eighth of its room.

**Cost.** One pass over the process's shards for an order that needs a new place, and only once the books take half of the room.

**Test.** `BookShareTest`.
