# A backup passed its check, and could not be restored as the venue was

Found by a model tester that had not written the code.

**How it showed.** A rerun of an interrupted `process add` enrolled a second process at the same address. Every later backup listed both, passed `restore --from`, and failed to restore.
A backup from a host with an older `cluster.toml` gave an added gateway no HTTP, FIX or metrics port. A backup without `credentials/operator.toml` passed too.

**Cause.** The command checked ports against its own cluster file, and not against the funds log. The log has only a process's first port. The check of a backup left out the processes and the credentials.

**Fix.** `FolderEdits.current` gives the same processes on any host: an added one has the ports that `process add` lays out, and a port that two claim is the later one's. `process add` notes its process's
name before it enrols it, and a rerun finishes that one. `process remove` takes a process that only the log knows. Both `backup` and `restore --from` make the checks that a restore does, and a backup of 0.4.0 that lists a process twice restores without the second.

Left: a host whose file still lists a removed process saves it too, unless its ports have been given anew. It holds nothing, and is idle in the restored venue.

**Test.** `BackupTest.aProcessIsAddedOnceAndIsInTheBackupOfAHostThatHasNotHeardOfIt`.

**Cost.** None.
