# A funds member that already counted threw its log away

Found by a model tester that had not written the code.

**How it showed.** A member that returned after the others had trimmed noted `recovered`, `is live`, and then `starts afresh from the snapshot`.
It dropped entries on which commits could rest, so one more bad disk would have lost them.

**Cause.** It asked for a snapshot when one member said that the entries were trimmed, and caught up from the leader's memory meanwhile.
Nothing judged the fetch again when it ended. A member whose own snapshots were damaged, or whose state was stuck at damage in its log,
likewise deleted every entry that it had after the snapshot.

**Fix.** `Store` asks the fetch's test once more, in the turn in which it would replace the files, and each test now says whether the snapshot is
still needed. Whatever the reason for the fetch, a funds log that goes on from the snapshot is kept, and only the snapshot is added.

**Tests.** `FetchedSnapshotTest`, and the planted bug `fetched-snapshot-drops-commits`. The tester's script saw no replacement in twelve returns.

**Cost.** None.
