# An overload through FIX ended its sessions, and moved the lead

**Found by** a model, while it measured [a surge](../backlog-at-the-sender.md) of three times the capacity on 200 sessions.

| How it showed | Cause | Fix |
|---|---|---|
| On four shared cores the lead moved eight times in 50 s, each time for `gateway_link`, and the rate halved | The leader ran its rounds on its loop, and read 64 KiB of each link between two. That is less than a round of FIX takes, so the backlog stood in the links. Probes waited behind it, and no long queue excused that | While reads come full, the leader reads up to 16 times before its next round. The lead then stayed |
| 27 sessions were dropped as `timed_out`, and their logons and resends took the rate from 21,000 a second to 10,000 | A session took on 1 MiB of store whatever its share of the leader, and an append that waited 10 s meant that funds was out of reach | A session takes on what funds has lately stored for it in 2 s. An append waits up to a minute while its partition answers requests or says that they are queued. None timed out then |

**Tests.** `LongBacklogTest.aFixSessionTakesOnLittleWhileItsStoreIsSlow` and `everyRequestIsSentOnceHoweverLongItWaits`. The first row has none, since the simulator's reads have no such limit.

**The second fix caused a bug,** which a model tester found. If a store was slow and its partition then went away, the session stopped reading, so its cancels for other partitions never left.
The limit now lapses while the gateway lacks a partition. `FixAbsentPartitionTest.cancelsAreStillReadIfTheSessionStoreWasSlowBeforeItWentAway` shows it.
