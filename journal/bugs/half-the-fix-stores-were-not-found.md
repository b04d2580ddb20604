# Half of the FIX stores were not found

**Found by** a script that logs sessions on beside an absent partition, before the order log was released.

**How it showed.** Of four returning sessions, one, two or four were answered, at random. The others were told that their store's partition was away. The first guess was the crowded host.

**Cause.** `StoreSearch` took a store to exist if its generation was above zero. Generations are sums of random numbers, so half are negative. The search then waited for the other partitions. Had they all answered, a session that an earlier release had stored elsewhere would have begun afresh.

**Fix.** A store exists if its generation is not zero.

**Test.** `FixAbsentPartitionTest.everyReturningSessionIsFoundThere`, with twelve sessions: the earlier test had one, and was lucky. `ReleasedFoldersTest` resumes six sessions of each release.
