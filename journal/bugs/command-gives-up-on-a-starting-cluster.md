# A command gave up after 3 s on a cluster that was starting

**Found by** two full test runs at a load of about 190. `OperatorCommandsTest` timed out in its set-up, on a gateway that was `not_ready`.

**Cause.** A command waits 20 s for a gateway, but only 3 s if no process holds a lock in its folder. It decided that once, before it dialled.
So it gave up on a gateway that was answering, if the cluster had started a moment after the command, or ran from another copy of the folder.
The test's processes are threads, which hold no locks, so its first election and each of its commands had 3 s.

**Fix.** A cluster is down only if no gateway's port accepts a connection either, and that is asked again when the 3 s are over.

**Test.** `StartingClusterTest`, which fails without the fix. It sets only a lower bound on the time.

**Mended with it, in the tests.**

- That test listed and read folders that were being trimmed, with a walk that fails if a file goes. It now passes over such a file, and reads the archive as well.
- Processes that are threads threw their notes away, and `FailureNotes` missed failures in a class's set-up and tear-down. Both now keep them.
- `TestCluster` left behind the processes that a command had added.
- The audit's `PlantedFaultTest` replayed without the audit's own retries, and once lost a snapshot to an election. It now starts again as the audit does.
