# A gateway's budget ignored `memory_bytes`

**Found** by the model that wrote the budget, by reading.

**How it showed.** A gateway in a container without a memory limit let its clients hold gigabytes, whatever `memory_bytes` said.

**Cause.** The budget, FIX's sessions and market data were each sized from the heap.

**Fix.** All three follow `memory_bytes` where the cluster file sets it, down to the least heap that a gateway supports.

The share that a crowded host works out by itself is not followed. It is 512 MiB for every gateway, which would allow a few hundred WebSockets, so the division would first have to give gateways more, and funds less.

**Test.** `MemoryBudgetTest.aGatewayCountsOnNoMoreThanItIsAllowed`.

**Cost.** A gateway with a small `memory_bytes` takes fewer clients than it did.
