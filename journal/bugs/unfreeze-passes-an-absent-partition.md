# A freeze that was lifted while its partition was away cancelled nothing

Found by a model tester that had not written the code, on real processes with two partitions.

**How it showed.** The account's partition had no leader. A freeze and then an unfreeze waited for it, and both said `done` once it was back. The account's order was still open, and traded.

**Cause.** A partition other than the first takes only the latest version of the venue, and [learns of a freeze](quick-unfreeze-keeps-orders.md) by comparing that with its last. It never saw one that began and ended between them.

**Fix.** Each partition's leader tells the first which version it has committed (`VenueEcho`). An unfreeze stays undecided, and is retried, until the account's partition has one from since the last freeze.
A new leader counts from the version that it starts with. During a split both halves must have it.

A model tester saw by reading that the waiting unfreeze could then land after a second freeze. A freeze now declines the unfreezes of its account that the leader has seen waiting.
So does a copy of an earlier freeze: another tester showed that a second command from the same folder counts as a rerun of the first. A mere resend can therefore have an unfreeze declined, which leaves the account frozen and says so.
One that has not been tried again since a change of leader counts as the later, which is true of a command that has not returned.

By reading, nothing else that a skipped version holds leaves work behind: halts, fees and guards only judge later requests, and a revoked key stays revoked.

**Not taken.** Keeping lifted freezes in the venue. Released clients and stored logs have its layout.

**Cost.** An unfreeze may be undecided for as long as the account's partition is away. Its command waited for that partition before, too. One more message between leaders for each version.

**Test.** `FreezeTest` in the simulator.
