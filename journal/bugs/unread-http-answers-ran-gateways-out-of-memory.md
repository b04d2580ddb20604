# Unread HTTP answers ran a gateway out of memory

Found by a model tester that had not written the code.

**How it showed.** A read-only key asked for a page of `/v1/ledger` on thousands of connections and read none. The gateway ended on the default heap.

**Cause.** Unsent HTTP answers were counted nowhere, and waited for 60 s.

**Fix.** `Footprint` counts each connection of the HTTP port against the gateway's [budget](frame-lengths-ran-gateways-out-of-memory.md), also after it has become a WebSocket.
A buffer counts whole until its last byte has left, or a client could read all but the end of each. Work that goes on after its connection has closed is counted
too: calls by `Exchange.ask`, and orders by their `KeySession`.

**Tests.** `ApiMemoryTest.answersThatAreLeftUnreadAreDropped` and `workCountsEvenAfterItsConnectionHasGone`.

**Cost.** When the budget is full, the largest unread answer of the heaviest key is cut short.
