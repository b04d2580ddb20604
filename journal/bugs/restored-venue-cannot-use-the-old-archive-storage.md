# A restored venue never archived to the old archive's storage

Found by a model tester that had not written the code.

**How it showed.** After `restore --until`, with the usual storage mounted at `archive/`, settlement and funds noted `cannot archive` for good, and their disks filled.

**Cause.** A restore uses its logs' positions again, and the old history's later files had those names.

**Fix.** A restored venue archives under `archive/history-N/`. The restore puts the older ledger there, and `up` refuses a first start at which a mount hides that.
`restore --archive` finds the backup's own history in such storage, and names later ones.

Moving the old history's later files aside would need no copy of the ledger. It would also let a rehearsed restore damage the archive of a venue that still runs.

By reading, and then staged: `archive` took an empty bucket of the same name at a new endpoint, after which the ledger could not be read. It now refuses that.

A second model tester found that the first version knew an archive only by `funds-0/`. From a host that ran only partition 1 it took the later history, and
restored a venue made of two. Any partition counts now. Comparing the folders' names missed a copy under another name, and refused an old archive that leads up to a later
history's. So a restore's first entry in each log names its history, and logs that disagree are refused. A third tester then named the old archive
first, and got the old history back. The latest `history-N` now leads in any order; a bucket or a renamed copy still goes by its place.

**Tests.** `HistoryFoldersTest`, `ArchivedLogsTest`, `RestoreTest.itArchivesBesideTheOldHistoryOnTheSameStorage`, `BucketArchiveTest.aNewEndpointMustHaveTheArchive`.

**Cost.** The storage holds the older ledger once for each history, until the operator deletes the earlier ones. Venues that 0.4.0 restored keep their layout.
