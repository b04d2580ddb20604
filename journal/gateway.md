# Gateways and the client

## A fresh client's first events

A client with no cursor must not miss the events of its own first requests. "Start at the end" is safe only if the end
is fixed before the request is sent. So the client becomes ready only when the gateway has told it a position, and a
position that is too early costs nothing but a few older reports. That leaves a shard which has been down since the
gateway started. Funds accepts cancels for it, and the gateway's stream could open after their results. Waiting for every
shard would stop the other pairs, and starting at the log's beginning would replay hours. The client refuses such
requests itself; they were never sent, so "no effect" is certain.

## Cursors come from outside

A position from a client can be false, and catch-up streams are shared. Skipping entries up to a client's position would
turn a false one into a silent gap. A subscription instead waits until its stream arrives at exactly its position with
exactly its checksum, and expires if the stream passes it. The same rule covers a client that is ahead of its new
gateway, and it takes the per-entry position check out of the routing loop.

## Who waits for whom

The live stream waits for nobody: a client that falls 32 MiB behind is closed. Closing a catching-up client in the same
way would close every client that reads more slowly than a disk. A catch-up stream therefore pauses for a congested
member that is alone on it, and otherwise sets that member aside for a later stream.

## The window

A ring that frees requests in order would let one cancel, accepted for a stopped shard, block every other pair once the
ring had gone round. Answered requests that still wait for matching are moved to a map when their place is needed.

## Noticing a bad gateway

Heartbeats from the gateway every 50 ms would be 200,000 packets a second for 10,000 idle clients. The client pings
instead, after 50 ms of silence and only while it waits for something, and otherwise twice a second. Treating "no reply from funds" as a lost link would misfire on reads that wait at the
barrier, and moving the client would restart that wait, so quiet links are tested with an echo.

## The crowd that never came back

Tests in simulated time resumed 1,000 clients at once, but simulated system calls are free. On a real cluster, with
10,000 connections at 300,000 requests a second (5% of them spread over all connections), killing one of two gateways
left most of its 5,000 clients out for as long as the run lasted. Socket statistics and a flight recording showed five
causes, each feeding the others:

| Cause | Fix |
|---|---|
| Netty accepted one connection a turn, about 120 a second under load. Raising its limit did nothing: it takes an accept for a short read. | Turn that guess off. |
| Clients gave up on a slow logon or ping and dialled again, so the accept queue filled with dead connections. | Keep a slow connection, try others beside it, and move only to one that answers. |
| The gateway blamed its own long turns on its peers, and told every client of each change, which made a long turn. | Count time in checks, and send the news with a client's next frame. |
| Thousands of waiting clients pinged every 50 ms. | The gateway sets a pace that keeps pings near 4,000 a second. |
| Each latecomer started its own pass over the log. | Wait longer before each further catch-up stream. |

After these, one run on the shared 32-core host had all 5,000 back within 2 s and the backlog cleared within 3 s, with
one `accepted` and one first result for each of 4.3 million requests. The gateway's time then goes mostly to socket
writes, one for each connection and turn.

## Finding subscribers

A table from account to subscribers needs 2 million entries, and a rebuild whenever a range is subscribed. Slices are
grouped by modulus and residue, with an interval tree in each group, so a lookup costs one hash probe for each modulus in
use and a logarithmic search. The tree is rebuilt on the first lookup after a change, so a crowd that resumes in one turn
pays for one sort.
