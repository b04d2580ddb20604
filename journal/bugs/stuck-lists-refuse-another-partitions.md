# Lists that wait for an absent partition have another partition's refused

**Found by** a model tester that had not written the code, in [the bound on a key's lists](unread-orders-make-a-gateway-sick.md).

**How it showed.** With 256 lists of one key waiting for a partition that was down, a list for a healthy one waited for 10 s on the same socket, and was `overloaded`. HTTP answered it.

**Cause.** A list gives up its place only when funds says that it waits for a shard. An absent partition says nothing.

**Fix.** A key's places, and a socket's own two, are counted for each partition. A list gives its place back to the partition that it took it from, also after a split.
The bound stays, since without it one key's lists slow every key.

**Not taken.** Freeing the places when a partition is seen to be away. All those lists would then be sent at once when it came back, which is the flood that the bound prevents.

**Tests.** `AbsentPartitionApiTest`, and `ReadTurnsTest.eachPartitionHasPlacesOfItsOwn`.

**Cost.** A key can have as many lists open in each partition as it had in all. A socket that itself has 256 unanswered calls still makes its later operations wait, as the manual says.
