# The copy that an aborted split left behind overruled a live partition

Found by a model tester that had not written the code, on real processes.

**How it showed.** A split of partition 0 was aborted, and partition 1 was split instead, on other machines. One of those was replaced by a machine of the first try, which still had its copy of partition 0.
It was elected. The two sound members gave up their logs for its snapshot, and the partition's confirmed deposits were gone. With a shorter copy, they died at each start instead.

**Cause.** Once a partition had forked, a member joined it with whatever log it had, so another partition's terms were compared with its own. And any snapshot that was far enough on could replace a log.

**Fix.** A member joins only once its log is open, and ends in an entry of its partition, or of that partition's donor up to the fork. Any other log is first replaced from another member, and counts as a lost disk.
Every snapshot that a member fetches must pass the same test, and must be later in time than the commit that it is further on than.

**Not taken.** Proof by checksum that the snapshot descends from the log. The entries between the two are trimmed, which is why it is fetched, and the archive may be off or away.

**Test.** `GrowthTest.theCopyThatAnEarlierTryLeftOnADiskOverrulesNobody`.

**Cost.** None.
