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
instead, after 50 ms of silence and only while it waits for something, and otherwise twice a second. The gateway pushes
its impairment when that changes. Treating "no reply from funds" as a lost link would misfire on reads that wait at the
barrier, and moving the client would restart that wait, so quiet links are tested with an echo.

## Finding subscribers

A table from account to subscribers needs 2 million entries, and a rebuild whenever a range is subscribed. Slices are
grouped by modulus and residue, with an interval tree in each group, so a lookup costs one hash probe for each modulus in
use and a logarithmic search. The tree is rebuilt on the first lookup after a change, so a crowd that resumes in one turn
pays for one sort.
