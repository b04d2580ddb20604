# A twin's files from before a restore passed at the first start after an upgrade

Found by the model that wrote [the fix for old files in a restored folder](old-files-pass-in-a-restored-folder.md), which left this case open.

**How it showed.** On a venue that 0.4.0 had restored, a matching process had `log/` and `snapshots/` from before the restore when it first ran 0.5.0. They were tagged as the venue's,
and the process fed others the undone history.

**Cause.** A twin's history was read from its copy of the venue, which is another file. And a twin serves its log as soon as that is open, before anything has been checked against upstream.

**Fix.** The files cannot say their history, but they can prove it: a snapshot has upstream's checksums, and the rest of the log is made again and compared. So where the venue was restored, or its copy is missing,
admission marks each twin as in doubt. Such a twin serves nobody, and takes no snapshot, trims, archives or repairs nothing, until it has caught up. One whose checksums upstream rejects stops. One that is ahead of upstream,
or behind its start, stays down and says why.

The first version let a real upgrade from 0.4.0 end funds leaders: the twin asked for a position past their logs, which they took for proof of a loss. Its cursors are now claims, as a client's are.

Inferring the history from stamps was not chosen: the old cluster may have run on past the restore, and a wrong clock would refuse every twin. Waiting until the log is whole was not either, since that can need the other twin, which is in doubt too.
So the part of a log before its snapshot is still served before it has been read back, which matters only if `log/` is old and `snapshots/` is not.

**Test.** `OtherHistoryTest.oldFilesOfATwinAtTheFirstStartAfterAnUpgradeFeedNobody`.

**Cost.** Only at that one start: consumers wait until a twin has caught up, which needs a funds leader, and a twin that would have taken the other's snapshot stays down until its folder is moved away.
