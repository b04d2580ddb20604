# Connections with no key shut out a port

Found by a model tester that had not written the code.

**How it showed.** 10,000 HTTP connections stayed alive on 401s, and none of a good key's 80 cancels was served. By reading, the binary and FIX ports had the same fault.

**Cause.** A connection took one of the port's places before it had shown a key, and a full port closed the newcomer.

**Fix.** On every port only a key takes a place. Connections without one have their own part of the [budget](frame-lengths-ran-gateways-out-of-memory.md), where the
largest and then the oldest makes room for a new one. Closing after a 401 would not have done: a client can connect again as fast as it is closed.
In a trial on the smallest heap, a busy thread took on so many connections at once that it evicted a good one unread, so a port now accepts only 128 ahead of its threads.

**Tests.** `ApiMemoryTest.connectionsWithNoKeyMakeRoomForNewOnes`, `ApiTest.connectionsThatHaveShownNoKeyKeepNobodyOut` and `NettySocketTest`.

**Cost.** A gateway may have up to 16,384 more sockets open.
