# Announcing large frames ran a gateway out of memory

Found by a model tester that had not written the code.

**How it showed.** A read-only key logged on 8,000 times and sent only the four bytes that announce a frame of 512 KiB. Both gateways ended
with `OutOfMemoryError` in 11 s, on the default heap.

**Cause.** `FrameReader` allocated one and a half times the announced length at once, and nothing counted it. The limits counted connections, and not what they cost.

**Fix.** Each gateway has one `MemoryBudget`, sized from its heap, which all its doors share (`docs/sizing.md`). A client's buffer now grows with the bytes
that have come, and is counted. When the budget is full, the key that holds most loses its largest connection. Refusing whoever asks last was rejected: it makes
the modest key pay. The old rule for unread output had that fault, and counted nothing below 256 KiB a connection, so the budget replaces it.

Reading found more of the kind, now counted or bounded: the read buffer that TLS keeps for a partial record, TLS handshakes (which no limit saw),
waiting notices, slices, and the spare buffers of `FrameReader` and `LoopChannel`, which were bounded by number and not by size.

**Tests.** `FrameReaderTest`, `MemoryBudgetTest`, and `ContainmentTest.manyConnectionsThatEachLeaveALittleUnreadAreClosedAndAnotherKeysIsNot`.

**Cost.** A client's frame that spans several reads is copied up to twice more. A small heap takes fewer connections. Traffic under 6 KiB a connection takes no lock.
