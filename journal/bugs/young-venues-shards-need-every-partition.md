# Healthy accounts still needed an absent partition

**Seen.** With one partition of a new venue down, restarted matching processes never came back. And eight reads of the absent accounts' ledger shut every other key out of its feeds. `history` failed for every account.

**Causes.** A lane's first snapshot was from before the handover to the order log, so its replay began in every partition's own log. The next was due after two minutes, and never while a partition was away.
The reads waited for their partition in places that all keys shared. `history` searched every partition for requests.

**Fixes.** A lane takes a snapshot as soon as it has reached the order log. One that is stuck before the handover for 3 s, as with an empty disk, takes its twin's. Searches have places for each set of partitions that they wait for. `history` searches only those that have had the account.

**Tests.** `GrowthTest.shardsRestartWithoutTheFirstPartitionSoonAfterItsSplit`, `AbsentPartitionTest.aYoungVenuesTwinIsRefilledFromItsPeer`, `LedgerPagesTest` and `AbsentPartitionCommandsTest`.
