# One key shut others out of a shard by filling books in turn

**Found by** a model tester, with `memory_bytes` of 64 MiB and no fault.

**How it showed.** A key rested all that it might on one pair, cancelled, and went on to the next. On the fourth it was refused at half as many orders, and so was a key that had none.

**Cause.** A key's share was reckoned against the process's whole room, but a shard is refused by the places that all have ever made. With the room held by emptied books, the shares saw a table that was nearly empty.

**Fix.** `BookRoom` works out what the shard has free and can still make, for orders and for notes, and applies the usual share to that. A full shard is the end of that rule, and no longer a check of its own.

**Cost.** A lone key gets seven eighths of a book that can grow no more, and not all of it. Orders leave the straight path once the open ones take half of the room that no book has made, and not all of it:
at about 11 million orders in the default heap, where it was 16.

**Test.** `BookShareTest`.
