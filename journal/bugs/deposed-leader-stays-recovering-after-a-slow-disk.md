# A deposed leader stayed recovering after a slow disk

**Found** by the fresh seeds for release 0.5.0: `sim --seed 771047831545 --fix`, at `c11d53da`. It was never seen on real processes.

**How it showed.** With a disk budget of 384 KiB, the funds leader's disk was slow for 4 s, and it handed over. 20 s after the cure it was still recovering, and still called sick.

**Cause.** The simulator's. The member had fallen behind the others' trimmed logs, and took a snapshot. Closing its log waits for the writes that are queued, which at 0.4 s each came to 36 s.
The simulator charged that to the process's thread in advance. A cure shortened what was left of a worker's task, but not of a turn, so the process lay still on a disk that was well.

**Fix.** A blocked turn ends as a task does. With only that change to `c11d53da`, the seed's member has its snapshot 0.1 s after the cure, counts again 0.01 s later, and the run passes.

The member does block while its disk is slow. That was left: it is marked out by then, and has no log to serve from.

**Test.** `SlowDiskTest.aCureReachesAProcessThatIsBlockedOnItsOwnThread`.
