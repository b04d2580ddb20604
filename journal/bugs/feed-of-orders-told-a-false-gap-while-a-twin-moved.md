# The feed of orders told a false gap while a twin moved

**Open.** It was seen once, by a model tester that recorded clients under faults on a venue of one partition. Whether 0.6.0 has it is not known.

**How it showed.** During `shard balance`, `/v1/orders/feed` gave a `gap` and skipped 23 events of one pair, although nothing was lost.
The read fell in the 0.8 s in which the new twin had a snapshot, and was still copying its log.

**Suspected cause.** That twin answered for a range before its log's start. `Historian` refuses such an answer unless `Store.confirmsLack` holds, so that must have been true too early. That has not been confirmed.

**Next.** Stage it in the simulator: hold a moving twin between its snapshot and its log, and ask it for the feed from the start.
