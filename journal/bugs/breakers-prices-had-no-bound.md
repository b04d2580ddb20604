# A breaker's prices could fill a shard's heap

**Found by** reading, and staged on one shard in a test: 200,000 trades at rising prices took 11 MB, with an empty book.

**Cause.** A breaker keeps each trade that may yet become its window's lowest or highest. With a fine tick and a price that moves one way, that is every trade for up to a day. Funds counts only orders.

**Fix.** Once a shard has 16,384 such rows, a trade joins its queue's last row if both lie in the same 256th of the window. That row has the stricter price and takes the later time, so nothing is allowed that was not before.
A pair then adds at most about 512 rows. It begins with the rules of 0.6.0, so older logs replay as they did.

**Cost.** On such a shard a trade can trip the breaker for up to 234 ms after the default window has passed. The checker and the reference shard keep the exact rule, and their traffic does not reach that many rows.

**Test.** `BreakerMemoryTest`.
