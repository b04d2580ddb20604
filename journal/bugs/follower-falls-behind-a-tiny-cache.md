# On one host, a follower falls behind for good if the log's cache is tiny

**Open.** It was seen with a `funds_cache_bytes` of 512 and of 4,096. By reading it needs one below about 64 KiB, and the default is 256 MiB.

**Found** by the fresh seeds for release 0.7.0: `sim --everything --fix` with the seeds 385556267828, 207306675097, 215588740962 and 215588740986, at `ba7d9e0a9`.

**How it showed.** Long after the storm, one member of a funds partition or of the order log was not live. In the first seed it took a snapshot about once a second. The other two members committed, and nothing was lost.

**Cause.** Where members share a host, the leader lets up to 64 KiB gather for its spare follower, and sends once in 2 ms. One send carries one block.
A follower that has dropped out of the cache gets blocks from the disk, which with such a cache are about 256 bytes. In the first seed that made 135 kB/s, against a log that grew by 170 and was trimmed before 64 KiB had gathered.

**Tried.** If `FollowerFeed.gathersUntil` gathers nothing for a follower whose next entry is not cached, all four seeds pass. That was switched on only 8 s into each process's clock, to keep their storms.
It was left out of the release, since it changes the timing of every such seed, and came after the closing check.
