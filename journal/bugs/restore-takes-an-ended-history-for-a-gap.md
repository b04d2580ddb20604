# A restore took an ended history's archive for a gap, and dropped paid withdrawals

Found by a model tester that had not written the code, in the fix for [the order of a restore's archives](restore-follows-the-archive-named-first.md).

**How it showed.** A restored venue with two partitions had a backup of its own. That was restored with both histories' archives. The command warned of gaps that were none, and lacked 115 of 278 withdrawals that the right archive held.

**Cause.** The histories part before that backup, so the replay never saw the place, and took the old archive's longer files for entries beyond a gap. Beside a gap, no partition keeps entries past the shortest one's end.

**Fix.** Gaps are judged once the replay knows its last history, and an archive with the tag of an earlier one shows none.

A venue that 0.4.0 restored has no tag in its archive, so there an archive whose entries contradict the replay is refused. So is [one that holds only later positions](untagged-archive-passed-for-a-gap.md).

**Tests.** `ArchivedLogsTest.aHistoryThatEndedBeforeTheBackupIsNoGap` and `anUntaggedHistoryThatPartedBeforeTheBackupIsRefused`.

**Cost.** None known.
