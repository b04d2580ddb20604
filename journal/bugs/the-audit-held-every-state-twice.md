# The audit held every state twice

**Found by** preparing a run of 20 million accounts on machines of 32 GiB, at a fifth of the size: `bench --accounts 4000000 --partitions 2` with a heap of 6 GiB.

**How it showed.** The closing audit ran out of memory, so the full size would have needed more than 30 GiB. [An earlier fix](checks-of-a-large-venue-ran-out-of-memory.md) had only raised the limit.

**Cause.** Each service's replay loaded its copies' newest snapshots beside its own state, to compare their digests. All services did so at once.

**Fix.** A replay fetches those snapshots to files, at about 4 bytes a balance, and notes its own digest as it passes each. They are loaded and compared once the services have been reconciled and their states freed.
The same audit now passes in 3,400 MiB, and fails in 3,000. That scales to 17 GiB for 20 million accounts. A run's closing audit may use 70% of its machine.

**What was not chosen.** Comparing before the replay starts: under load the logs are trimmed meanwhile. Digesting a snapshot's pages without loading it: that would no longer show that it loads.

**Tests.** `PlantedFaultTest.noServicesStateIsInMemoryTwice`, which failed before. **The full size was not run.**

**Cost.** Loading no longer overlaps the replay: a few seconds at this size.
