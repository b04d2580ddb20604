# A deposed funds leader outgrew its share of memory

Found by a model tester that had not written the code, who paused a leader for a second, again and again.

**How it showed.** A member with a share of 1.5 GiB came to hold 2.7.

**Cause.** A leader whose last entries did not commit loads its state again. The old one stayed as garbage, since the heap may reach three quarters of the host, and is collected only when it is full.

**Fix.** Before a process loads a state of 8 MiB or more, it has a full collection run if it has dropped one: by a reload, by a snapshot from a peer, or with a twin that moved away.
It asks through the JVM's diagnostic command, since the options files in existing folders turn `System.gc` off.

**A failed try.** With one collection the member still grew to 1.9 GiB. The serial collector leaves dead objects at the start of the heap, up to 5% of its whole size,
in three collections out of four (`MarkSweepDeadRatio`). So four are run.

**Not taken.** Capping the heap at the share would turn an estimate that is a little short into a crash.

**Cost.** One pause before such a load. In a matching process the other shards share it.

**Test.** `HeapReclaimerTest` and `CollectorTest`. Only real processes show the resident size.
