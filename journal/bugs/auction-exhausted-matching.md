# An auction within funds' limit ran both twins out of memory

**Found by** a model tester that had not written the code, on real processes with heaps of 128 MiB, and no fault.

**How it showed.** Funds took 415,000 asks, each with its own account and price. One bid crossed them in an auction. Both twins ended with `OutOfMemoryError`, and again at each start.

**Cause.** Funds counted 144 bytes for an order: its row and a level's. Since then a shard had gained an auction's index, the values of part fills and the links of quoted levels.
All three grow after an order has been accepted, when nothing can be refused.

**Fix.** An order counts as the 328 bytes that it can come to take. A new matching process may have 12 GiB of heap in place of 6, so the default limit of 32 million orders stands.
A twin that already cannot hold its book needs more heap once, in `jvm/NAME.options`.

**Cost.** A given heap admits 44% of the plain orders that it did: 17 million in the 6 GiB of an existing folder. On a shared host matching gets a larger share, and the other limits fall by a tenth.

**Not taken.** The upgrade does not raise an existing folder's heap by itself. The file is the operator's, and its `6g` may be what a host was sized by. A process that silently doubles can be killed by the kernel,
both twins alike, where the old heap only refuses orders. A machine of 8 GiB would gain nothing either.

**Test.** `BookBytesTest`, which holds the figure against a real shard's memory.

**Since 0.7.0** an order counts as 412 bytes, and a new process may have 15 GiB. Public ids, fee classes and firms add 56. Stops have tables of their own, whose free rows no resting order can use.
So a stop counts as 16 orders, and each order carries a sixteenth of a stop's 448 bytes. A third kind of place would have been exact, but needs its own shares and a new message between processes.
