# Lists that wait for an absent partition have another partition's refused

**Found by** a model tester that had not written the code, in [the bound on a key's lists](unread-orders-make-a-gateway-sick.md). It is open.

**How it showed.** With 256 lists of one key waiting for a partition that was down, a list for a healthy one waited for 10 s on the same socket, and was `overloaded`. HTTP answered it.

**Cause.** A list gives up its place only when funds says that it waits for a shard. An absent partition says nothing.

**Fix.** None yet. The places could be counted for each partition. The bound stays, since without it one key's lists slow every key.

**Test.** The case `lists-stuck-on-a-partition-refuse-anothers`, which is expected to fail.

**Cost.** None so far.
