# Two sites wrote to one archive

**Found** by two model testers, on real processes.

**How it showed.** With one storage for both sites, a restore after a forced promotion brought back the abandoned trades, and dropped a confirmed withdrawal.
An old site that became the standby, and was given its storage again, spoiled the files that `standby losses` needs.

**Cause.** Both sites have the same cluster id, process names and log positions, and a standby names no history. So nothing told its archive from the other's.

**Fix.** `ArchiveOwner` marks an archive before the first write, and `OwnedDisk` makes any other site's look away. `up` refuses it. An archive of an earlier build has no mark,
so a standby takes that only if it has no visits, or those that one of its own processes remembers.

A folder for each site was the other way. It would have given `restore --from` two archives of one history to choose from.

**Test.** `ArchiveOwnerTest`.

**Cost.** One more listing of a small folder for each listing or change in an archive folder.
