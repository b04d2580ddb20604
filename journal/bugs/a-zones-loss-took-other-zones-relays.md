# A zone's loss took the relays of matching processes in other zones

**Found by** the rehearsal for 1,000 machines, with 240 matching processes and 16 relays in three zones.

**How it showed.** A cut of one zone cost a gap of 1.3 s and 5,000 refusals, although every shard had a twin elsewhere. The machines were overloaded, so that figure is only a sign. The cause was then read from the code.

**Cause.** Matching processes were dealt to relays without regard to zones. So for a third of the shards that lost a twin, the other twin lost its relay at the same moment, and was unreachable until that link timed out. Its stand-in could be in the lost zone too.

**Fix.** If every zone with matching processes has two relays, each process uses those of its own zone. Only the end that dials chooses, so releases that choose differently work together.

**Test.** `RelayChoiceTest.aZonesLossTakesNoRelayFromTheMatchingProcessesOfOthers`.
