# A FIX session stopped with a partition that had none of its accounts

**Found by** a model tester, on real processes, as the rest of [a larger bug](absent-partition-locks-out-the-others.md).

**How it showed.** With one of two funds partitions down, half of the sessions for an account of the other were disconnected, and could not log on.

**Cause.** A hash of the CompIDs chose the partition that stored a session.

**Fix.** A new session is stored with its accounts, if they share a partition. First the partition that its name picks gets a signpost, so the name still finds it under other accounts, and two first Logons cannot make two tapes.
A Logon asks both partitions at once, and a tape in either is enough.

**Not taken.** Letting signposts be dropped. A missing one would prove nothing, so each new session would need every partition, and none could be made in an outage to cancel orders.

**No safe answer** exists for a first Logon whose name picks the absent partition, which alone knows whether the session is new. A session whose accounts span partitions must lie in one of them.

Writing a redirect in every partition does not help: no session could then be made while any one is down. Two partitions that can each make a session alone need a third party to say whose the name is.
The order log could be that, but its machine keeps no names, and every session of 0.6.0 would have to be entered there before a missing one proved anything.

**Not built.** Moving a tape: a session of an earlier release, or one whose accounts change or are split off, stays where it is. An added partition stores none.

**Tests.** `FixAbsentPartitionTest.aSessionOfOnePartitionsAccountsNeedsNoOther`, and the three after it for what must not change. `SessionStoreTest.aRedirectIsNeverDropped`.

**Cost.** Two more commits at such a first Logon, and 512 bytes until the key is revoked. One more flag in a reply between processes.
