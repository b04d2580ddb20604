# One disk from before a restore replaced the restored history

Found by a model tester that had not written the code.

**How it showed.** One funds member of a restored venue started with its old disk. It had the later term, was elected, and the other two
started afresh from its snapshot. A confirmed deposit was gone, an undone one was back, and a revoked operator's key worked. A shard's old
disk fed consumers the undone trades, and ended other processes.

**Cause.** Files carry the cluster's id, and a restore keeps it. Nothing else said which history a folder was of.

**Fix.** `Provenance` starts a process's services only once its folder is admitted. A folder is marked with a hash of the secret under which that
happened, and every release's restore has made a new secret. An unmarked folder, or one with another mark, is examined without being changed:
a twin's by its copy of the venue, a funds member's by replaying its files (`StoredVenue`). Its history must be the one that `restore` now writes into
`cluster.toml`. A venue that an earlier release restored has no such line, so there the members of partition 0 decide (`HistoryReport`).

| Not chosen | Why |
|---|---|
| A new cluster id for each restore | It does nothing for a venue that has already been restored, and every copied file would need a new preamble |
| The later history wins | One disk from a trial restore would then end the real venue |
| Refusing any folder with another mark | An operator who changes the secret by hand would be told to remove every folder |

On a venue that an earlier release restored, two such funds disks outvote the third if it has not been admitted yet. That is two bad disks at once.

A second model tester copied a restored folder over an old one, and put an old `log/` and `snapshots/` under an admitted one. The mark then vouched for old files.
So `restore` marks nothing, and a restored funds member is examined at every start until it has a snapshot from since the restore. An old `log/` and `snapshots/` alone
still pass under a twin's admitted folder, on a venue that an earlier release restored, or if the old cluster ran on past the restore.
[A tag in each file](old-files-pass-in-a-restored-folder.md) later took the place of that examination.
The first version also stopped at a stray file in `log/`, which `OddHostTest` found.

**Tests.** `OtherHistoryTest`, for both kinds of venue, and `HistoryReportTest`.

**Cost.** A new file in each data folder, and a new line in a restored cluster's file. At the first start after an upgrade a funds member loads its
state twice, and every process waits for two members of partition 0, or for 5 s more if the third is down.
