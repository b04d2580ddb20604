# Gateways that are dedicated to a partition

At 2 million requests a second, clients that listed all gateways [collapsed the venue](where-the-time-goes.md#finding-a-layout), once with no fault. The runs that held had clients which listed only their partition's two.
But a firm would list them all, so that must be safe.

**The cause** is that a move is not free for the gateway that is moved to. One client of another partition makes it read all that partition's results, which doubles its work, and its tail has nothing for that client.
It slows down, its own clients move, and they do the same to the next.

| Option | |
|---|---|
| Tell firms to list only two gateways | It is not safe by default, and leaves a client nowhere to go when both are down |
| Shards filter by account, and not by partition | It removes the cause, but every shard would need every gateway's subscriptions. That is a redesign |
| A gateway refuses other partitions' clients while it is busy | Nobody is busy when clients first connect, so every gateway would soon read everything. Clients of 0.6.0 could be locked out |
| **A gateway says which partition it is meant for, and the Java client keeps to its own** (`PartitionAffinity`) | Chosen |

Where there are two gateways for each partition, they are divided in the order of the cluster file, as `init --rate` lays them out. A client whose accounts are all in one partition then uses another's gateway only after half a second
without a working one of its own, and goes back as soon as one answers. A gateway that is only slow is no reason to cross over. If the first of its list is another partition's, the client draws one of its own, since rotated lists would send seven in eight to the same.

**The cost** is one more logon for each foreign gateway that a thread meets, and half a second when both of a partition's gateways are down. If both are cut from one shard and others are not, their clients now stay.

**Not covered:** clients of 0.6.0, clients that follow several partitions, and FIX and WebSocket sessions, which stay on the gateway that their firm chose. With fewer than two gateways for each partition nothing changes.

A dedicated gateway reads its partition even while it has no client. It used to stop, and so had no tail for the clients of a neighbour that failed.

`DedicatedGatewayTest` has the cases. `bench` now lists all gateways, with its partition's first.

**What was measured.** The collapse could not be staged on one host: with two partitions and four gateways at 500,000 a second, and two gateways paused three times, the rate held with and without this change.
On separate machines, at 2 million a second with all gateways listed, a zone's loss then caused 214 moves and no collapse. That is one run, with no run of the old client beside it.
