# Each backup and each read added to a process's memory

**Found by** a model tester, on real processes, with a backup every half second.

**How it showed.** Each scheduled backup added 8 MiB to a settlement twin, which is over a GiB a day. A read of a busy account's fills or closed orders added up to 2 MiB. Only a full heap ended it, and each heap may reach three quarters of its host.

**Cause.** Arrays of 64 KiB go straight to the old generation, so that young collections never copy the state's pages. The old generation is reserved at its full size, and is collected only when that is used up.
The hot path makes no such garbage. Backups, searches, and the buffers of each new link do.

| Option | |
|---|---|
| Reuse every large buffer | Right where a client sets the pace. But the next careless array brings the bug back, and a backup runs a command's code |
| Raise the size from which arrays skip the young generation | Every new page of the state would be copied in a pause. Existing clusters keep their options files |
| Take backups in a process of their own | Mends one source, and needs a child that is started, watched and ended |
| Collect when what is not state has grown | Chosen, since it bounds every source |

**Fix.** A process compares its heap, less its state, with the least that this has been since the last collection. A growing state therefore brings on none, and neither does what a collection could not free.
One that holds only settlement collects after 40 MiB and a sixteenth of its state. Any other first waits until it has used three quarters of its share of the host, since clients would feel the pause.

**Measured.** Over 77 backups two idle twins grew by 56 MiB together, and by 16 in the second half. Before, 72 had added about 600.

**Cost.** A full collection now and then, which stops the process. Its length was not measured. By the sizes above, settlement has one in about five backups.

**Tests.** `GarbageTest` and `HeapReclaimerTest`, with the planted bug `garbage-waits-for-a-full-heap`.
