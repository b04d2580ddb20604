# A deposed leader stays recovering after a slow disk

**Found** by the fresh seeds for the release: `sim --seed 771047831545 --fix`. It is open, and has not been seen on real processes.

**How it showed.** With a disk budget of 384 KiB, the funds leader's disk was slow for 4 s, and it handed over. 20 s after the cure it was still recovering, and still called sick.
The other two members served on, and were short of disk from time to time.

**Cause.** Not known. It was traced too late for a fix to be tested.

**Cost.** None so far.

**Test.** The case `deposed-leader-stays-recovering-in-the-simulator` is expected to fail.
