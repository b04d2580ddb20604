# A witness could hide a promotion

**Found by** a model tester, on the witness's files alone, and by reading.

**How it showed.** On an rclone mount, the old site read no verdict for 60 s, and so would have renewed its lease beside the promoted one.

**Cause.** A listing was trusted if it showed a file that this host had just made, but rclone adds its own files to a cached listing. Where hard links failed, a lock that binds only one host decided between writers.
A bucket was tried with one writer, which passes a server that checks `If-None-Match` and stores in two steps.

| Option | Verdict |
|---|---|
| A better probe of listings | No probe from one host can show what another host's write does to a cache |
| Compare two hosts' views at `standby init` | The standby's hosts do not run yet, and a mount can change later |
| A list of file systems, checked at each use, and a race of writers at the start | Chosen. It costs a reading of the mount table for each use, and refuses sshfs even with its cache off |

**Fix.** `FolderDisk.ofWitness` checks `WitnessFileSystems`, and never falls back to locks. `WitnessProbe` runs twelve races of six writers. A race can only find a fault, and cannot prove that there is none.
NFS and the other shared file systems are on the list by their specifications; none was run.

**Test.** `WitnessProbeTest`, and `FreshListingTest.aWitnessOnAnotherFileSystemNeitherAnswersNorDecides`.
