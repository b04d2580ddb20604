# The simulator took a copy with no snapshot for sound

**Found by** a model that was planting a bug in the client. At `d22198a9`, with `order-passes-a-fired-timer`, seed 505 ended with a shard that stayed down.
The planted bug had only shifted the story.

**Cause.** The fault was the simulator's, and older than this release. It deleted both of a twin's snapshots while the process ran. `ServiceReplica.isSound` let any copy
whose own log starts at 0 do without a snapshot, so 70 ms later it counted that twin as repaired, and went on to give the other an alien disk. But funds had trimmed
its log up to the deleted snapshots. The run had two bad copies, which the design does not survive, and was judged as if it had one.

**Fix.** A copy that still lists snapshots is sound only if one is on its disk. Its twin is spared until then, and each run now also ends by requiring that repair.

**Test.** None of its own: a seed's story moves with every change. A trace of that seed showed the copy being taken for sound, with two snapshots listed and no file.
