# `up` took a restored backup of 0.6.0 for an upgrade

**Found by** a model tester.

**How it showed.** It exited with 1, made an empty witness, and left a note that stopped `pack`.

**Cause.** The restored folder kept the backup's version of the cluster file, although a restore activates the latest rules.

**Fix.** It gets this release's.

**Test.** `WitnessUpgradeTest.aForcedWitnessEndsTheClusterThatAnOlderBackupCameFrom`.
