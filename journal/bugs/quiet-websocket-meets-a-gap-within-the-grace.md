# A quiet WebSocket met a gap within the grace

**Found by** a model tester that had not written the code, by reading, and then staged on real processes.

**How it showed.** With a grace of 8 s, a client left 4.5 s after its last cursor, came back 7 s later, and was told of a gap.

**Cause.** A quiet stream is told its cursor every 5 s, and the logs were kept for the grace alone.

**Fix.** They are kept for 6 s more. A grace under 6 s gets no margin: it serves tests that want logs trimmed at once.

**Test.** `TuningTest`, which checks the sum alone. The staged case passes too.

**Cost.** By default, a fifth more of the shards' logs is on disk.
