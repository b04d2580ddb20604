# One key's reads of its orders flooded a gateway

**Found** by a model that attacked the gateway's memory budget, with hundreds of connections that each read 10,000 open orders.

**How it showed.** The gateway was called sick, lost its lease, and kept other keys waiting for seconds.

**Cause.** Funds sent the rows as fast as its link took them, which is many times faster than a door can write them out. A key with no rate had no other limit, and every other reply queued behind them.

**Fix.** Funds gives a key 250,000 orders a second from such reads, and a second's worth at once. Its further reads wait their turn, and after 2 s are refused as `overloaded`.

That was only [a part](unread-orders-make-a-gateway-sick.md). With 344 such connections that read nothing, on a busy host, the gateway kept its lease but was still called sick for 2 s, and another key waited up to 0.9 s. Its safepoint log showed why: collections of 200 to 370 ms, as
the unread answers and the open calls fill the part of the budget that they may. One run before the change lost no lease either, so the gain is shown only by the test.

**Cost.** One key reads no more than that in a partition. Listings by page are not paced, as each asks for one page at a time.

**Test.** `LongWorkTest.aKeyWithNoRateGetsItsOrdersAtAPaceThatAGatewayCanKeep`.
