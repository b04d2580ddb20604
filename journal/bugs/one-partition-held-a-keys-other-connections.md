# A flooded or silent partition stopped connections that did not use it

<<<<<<< HEAD
**Found by** runs of [unreleased work](../unreleased-work.md) on separate machines. Its tests fail here too.

**How it showed.** With one of four partitions cut off, the others' accounts had gaps of 0.6 to 6 s.

**Cause.** A leader's hold of a key stopped the key's connections to the other partitions too. A connection was paused if the link for its last message was full, and every client attaches to every partition.
Paused connections waited for all links to drain, and a silent leader's drains only when it times out.
=======
**Found by** the first runs of the order log [on separate machines](../three-zones.md), at 2 million requests a second under one key.

**How it showed.** With one of four partitions cut off, the others' accounts had gaps of 0.6 to 6 s. After a zone was cut off, a million requests stayed waiting for as long as the load went on, though no thread was saturated. The gateways' sockets had unread bytes all the while.

**Cause.** Three rules in the gateway, from when one absent partition stopped everything anyway:

- A leader with 2 MiB of a key's requests has the gateways stop reading that key. That stopped its connections to the other partitions too, which then stood idle.
- A connection was paused if the link for its last message was full, and every client attaches to every partition.
- Paused connections waited for all links to drain, and a silent leader's drains only when it times out, after 3 s.
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)

**Fix.** A hold applies to the connections that use its partition. An attach pauses nobody, and a pause ends with its own link's backlog. A gateway hangs up on a leader that is silent and has a full link.

**Test.** Three cases in the gateway's `AbsentPartitionTest`.
