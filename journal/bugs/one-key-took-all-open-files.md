# One key took all of a gateway's open files

Found by a model tester that had not written the code.

**How it showed.** With a limit of 4,096 files, one read-only key opened 3,072 idle connections to each gateway. Another firm could then not connect on any port, not even to cancel. Connections that showed no key did the same.

**Cause.** A key's share of a port, and the room for connections without a key, were fixed numbers. Below about 80,000 files the limit came first, and it closed the newcomer, whoever held the rest.

**Fix.** Both now count the files that are left. A key may have seven times as many connections on a port as are still free, and those of strangers count as free. While files are short, a new stranger
or TLS handshake evicts the oldest. 256 files are kept for sockets that have yet to be read. A fixed part of the files for strangers would have been simpler, but a crowd that reconnects is all strangers for a moment, and would have evicted itself.

**Tests.** `ConnectionSharesTest.soTheyDoWhereFilesRunOutFirst` and `MemoryBudgetTest.strangersMakeRoomWhenFilesRunShortAndKeysMayCountOnTheirs`. The tester's script now stops the key at 2,464, and the other firm gets in, also beside strangers.

**Cost.** Keys have 256 fewer connections at a given limit. The ports between processes are still not counted.
