# A flooded or silent partition stopped connections that did not use it

**Found by** runs of [unreleased work](../unreleased-work.md) on separate machines. Its tests fail here too.

**How it showed.** With one of four partitions cut off, the others' accounts had gaps of 0.6 to 6 s.

**Cause.** A leader's hold of a key stopped the key's connections to the other partitions too. A connection was paused if the link for its last message was full, and every client attaches to every partition.
Paused connections waited for all links to drain, and a silent leader's drains only when it times out.

**Fix.** A hold applies to the connections that use its partition. An attach pauses nobody, and a pause ends with its own link's backlog. A gateway hangs up on a leader that is silent and has a full link.

**Test.** Three cases in the gateway's `AbsentPartitionTest`.
