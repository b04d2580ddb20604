# Unread lists of orders made a gateway sick

**Found** by a model that attacked the gateway's memory budget. It was the rest of [an earlier bug](reads-of-orders-flood-a-gateway.md).

**How it showed.** One key asked 256 times for 10,000 open orders on each of 300 WebSockets, and read nothing. Collections took up to 385 ms, and funds called the gateway sick.

**Cause.** There were three. Calls were bounded for each socket and not for the key, so 76,000 were open, and were sent again whenever funds refused them. Each answer's text grew in one array, which goes straight to the old generation.
And a call that had waited was in the old generation too, so even when dead it kept its rows alive through each young collection: 60 MB a time.

**Fix.** A key's WebSockets on one thread have the same list open 16 times together, or another read 256 times, and take turns for more (`ReadTurns`). No read starts while its socket's earlier answers are unread. Reads wait apart, so no order waits behind them.
Long JSON is kept in small pieces, and rows are cleared once written. With only the first two changes the gateway was still called sick. With all, its heap stayed at 50 MB where it had grown by 120 MB a collection, and pauses were 30 to 70 ms after the first, on a host at five times its cores.

A first version bounded all of a key's reads together. A tester showed that reads which were stuck on a dead shard then held up another socket's healthy reads, and behind those its cancel.
The second bounded only equal reads, and the tester made the gateway sick again with lists of 256 accounts. So lists are also 256 for the key, but any socket may have two, and one that funds has put off for a shard gives up its place.

**The last cause.** Operations that waited were still copied by a collection or two. With 77,000 of them, on a host at four times its cores, one such pause took 508 ms, and in four runs of five the gateway was called sick once. Its heap stayed level.
Now a key may have 2,048 reads waiting on a thread, and beyond those four on each socket. In the same case another key's longest wait was 83 ms in one run, against 182 to 240 in three before.
The gateway was called sick in none of these four.

**Cost.** A read that cannot start within 10 s, or is beyond that bound, is `overloaded`.

**Tests.** `ReadTurnsTest`, and `ApiMemoryTest.readsOfManyStreamsTakeTurnsAndAreAllAnswered`, which only shows that turns lose nothing, and `aKeysReadsBeyondThoseThatMayWaitAreRefusedAtOnce`. What the collector does was seen on real processes alone.
