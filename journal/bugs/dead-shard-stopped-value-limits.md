# With one shard down, makers on the others could not arm their limits

**Found by** a model tester that had not written the code, on real processes, with both twins of a shard killed.

**How it showed.** After one key's two million protects by value, another key's was `overloaded`. Its limit had tripped, so it could not quote until the shard was back.

**Cause.** Such a protect goes to every shard, and was refused for all keys once any backlog was full.

**Fix.** One that ends a trip is always taken. Past the backlog, each key gets 20 others a second, until the backlog has doubled again, which takes one key 29 hours.
To keep only the latest setting for a shard that is away would have needed a second way to send them.

**Test.** `QuoteBacklogTest.oneKeysLimitsByValueLeaveOthersRoomWhileAShardIsDown`.
