# Two disks replaced in turn lost the ledger

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Each twin got an empty disk as soon as `ready-to-stop` allowed. `trades` then gave 0 of 400,000, with every process `live`.

**Cause.** A twin with an empty disk takes the other's snapshot and serves at once, with a hole for a log. `ready-to-stop`, `up` and `status` asked only whether it had caught up.

**Fix.** `ReplicaIntegrity` is the one answer to "could this copy do without the others", archive included. `ready-to-stop` and `process remove` wait until another twin, or both
other members, are whole, also for a process that is down or holds only a retired twin. `restart` does so for a process that serves. A process with a hole in a log is
`recovering`, so `up` waits for it, and both commands name any hole. Taking a twin's snapshot no longer deletes a derived log, which may have what the other lacks.

**Second try.** `restart` first waited for the archive too. Another model tester found that this refused the very restart that points a twin at a bucket's new endpoint. It now waits only for logs, and so does
`ready-to-stop` where the archive is a bucket.

**Cost.** A rolling restart waits for each twin's first check and snapshot. `ready-to-stop` also waits for settlement to read its whole archive: two hours a terabyte at the default pace.
`ServiceStatus` changed on the links.

**Not taken.** Remembering on disk how far the archive was read would make restarts quick, but would call an archive whole that was damaged while the process was down.

**Tests.** `WholeCopiesTest`, and the simulator's drill `DISKS_IN_TURN`, which takes the product's word for when a disk may go.
