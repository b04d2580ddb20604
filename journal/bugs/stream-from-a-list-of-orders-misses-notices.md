# A stream from a list of orders missed deposits and halts

**Found** by a model tester that had not written the code, who restarted a gateway while both twins of the transfer lane were down.

**How it showed.** A stream that started from the cursor of `/v1/orders` was `ready`, and then moved to another gateway. It never heard of a deposit and a halt that came between, and no gap was announced.

**Cause.** [An earlier fix](cursor-from-a-shards-outage-loses-fills.md) starts the lane at a shard's stamp if the gateway has no place in it. Such a cursor has positions and no stamps, so the lane stayed unset, which means "from now" at each resume.

**Fix.** `Starts` waits for funds' stamp in that case too.

**Cost.** One round trip to funds, only while the gateway has no place in the lane.

**Test.** `OldViewTest.aStreamFromAListOfOrdersGetsAPlaceInATransferLaneThatIsAway`.
