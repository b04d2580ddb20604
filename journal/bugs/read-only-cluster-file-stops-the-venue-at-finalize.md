# A read-only cluster file stopped the venue at `upgrade finalize`

Found by a model tester that had not written the code.

**How it showed.** Each funds leader in turn ended with `cannot set version`, and none would start again.

**Cause.** A process raises the file's version once an activation has committed, and the failure ended it.

**Fix.** It notes the failure and goes on, since the log and the links shut earlier releases out too.

**Test.** `FolderVersionTest`.
