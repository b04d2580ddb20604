# Deep books and long lists of orders ran a small gateway out of memory

**Found** by a model that read what the gateway's [memory budget](frame-lengths-ran-gateways-out-of-memory.md) left out, and staged it on the smallest heap, 384 MiB.

**How it showed.** Read-only keys ended the gateway with `OutOfMemoryError` within 20 s in two ways: by asking for the depth of a shard with 2.5 million resting orders, and by asking for an account's 125,000 open orders over HTTP.

**Cause.** Market data keeps a copy of each shard's books, and a list of orders is gathered and written whole. Nothing counted either.
By reading, two more were bounded only by number: 64 MiB of requests for each partition's link, and four streams of up to 1 MiB for each shard, for clients that catch up.

**Fix.** Each has a part of the heap (`docs/sizing.md`). A list takes from its key's share as its rows come, and one at a time may outgrow that. Past their limit, books that nobody uses are dropped, and then the largest shard's, whose feeds and questions are refused for 30 s.
What does not fit now gets a 503, and the gateway goes on serving orders and the other shard's depth. The links and the streams were not staged on processes.

**Cost.** The smallest heap has market data for about 350,000 orders at prices of their own, and gives lists of over 40,000 orders one at a time. Below 1.3 GiB, clients of 40 shards share fewer streams to catch up on.

**Tests.** `MarketDataTest.booksThatOutgrowTheirMemoryAreLetGoAndRefused`, `ApiMemoryTest.aListOfOrdersThatTheKeyHasNoRoomForIsRefused`, and two in `ContainmentTest`.
