# A second `process replace` from an older cluster file undid the first

Found by a model tester that had not written the code, on real processes. It came with [the fix for such files](replacement-from-an-older-file-crashes-halfway.md).

**How it showed.** A lost machine held a member of each of two partitions, and neither had a leader. Both were replaced from a folder older than the second partition.
Both commands succeeded, but the file had the first member back at the lost machine. `pack` had nothing for it, and its partition stayed without a leader.

**Cause.** A file that lacked the member took every address from the funds log. The first member had been moved once before, so its logged address overwrote the move that no leader had logged yet.

**Fix.** With no leader, the file takes only the processes that it lacks.

**Test.** `LostMemberTest.aSecondReplacementFromAnOlderFileKeepsTheFirstWhichIsNotLoggedYet`.

**Cost.** None.
