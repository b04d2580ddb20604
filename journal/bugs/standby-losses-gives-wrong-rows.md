# `standby losses` gave wrong rows

**Found by** three model testers, on real processes.

**How it showed.** A trade of a pair that was listed in the lost tail had another pair's name and scale. Cancels did not name the orders that were open again. The rest of an uncross was listed, though the new site had settled it.

**Cause.** It used the new site's listing, shared a restore's view that no order survives, and judged a trade by the stamp of the entry that held it.

**Fix.** It takes the listing at the cut, and adds what the old log listed. Rows have a target, and timers' removals are listed. A first replay finishes each shard's backlog as the new site does, and those trades are left out. So the log is read twice. That replay runs at the promotion's second, so an order that expired in that very second may be misjudged. `force-recover --list` still judges by the stamp.

**Test.** `LossesTest`. The listing was checked by the tester's script.
