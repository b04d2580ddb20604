# `down` succeeded and left processes running

Found by a model tester that had not written the code.

**How it showed.** With `run/` deleted, `down` said that it had stopped 0 processes. By reading, it also missed one that had not yet taken its lock.

**Cause.** It knew processes only by their locks in `run/`.

**Fix.** It also stops each `node` whose `--dir` is this folder, by the command lines in `/proc`. Asking the ports was rejected: a venue that was restored from this one may be answering there.

**Test.** `ProcessCommandsTest.downStopsProcessesWhoseLocksAreDeletedAndNoOtherFolders`.

**Cost.** None. On a system with no `/proc` only the locks count.
