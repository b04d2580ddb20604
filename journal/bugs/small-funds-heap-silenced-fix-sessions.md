# With a small funds heap, a key's FIX sessions stopped for good

**Found by** two model testers, on real processes.

**How it showed.** With `memory_bytes` of 1 GiB, four drop copies stopped reading for 20 s. No later Logon of theirs got a reply.

**Cause.** What a session may leave unconfirmed followed only the disk budget. So the key's part of the memory filled, and the Logon that would have led to a confirmation could not be stored.
In the simulator, one read of the client's messages, or the denials of 8,192 waiting requests, also made a block of many times that limit.

**Fix.** The limit follows the memory too, and is checked after each message. With little room, fewer requests may wait, and fewer confirmed messages stay. A Logon may overdraw a full room a little.

The reports of one entry of a shard's log must still fit, as the manual says of the disk budget.

**Tests.** `FixSmallMemoryTest`, `SessionStoreTest.inAFullRoomANewWriterCanStillLogOn`.

**Cost.** On a small machine, sessions stall sooner.
