# An uncross pulled two ladders out of turn

**Found** by `QuoteSeedsTest`, at seed 9.

**Shown as:** one trade of an uncross, between two levels, tripped both accounts' protection. The taker's fill was reported first, but the maker's pull had the earlier `pair_seq`. No money was wrong.

**Cause:** the manual gave no order for such pulls. The checker followed the reported fills, as anyone who re-runs a book would, and the shard counted the maker first.

**Fix:** the shard counts the taker first, and the manual states the order. `ReferenceShard`, which had the same order as the shard, follows. The checker is unchanged.

**Test:** that seed, which fails without the fix.
