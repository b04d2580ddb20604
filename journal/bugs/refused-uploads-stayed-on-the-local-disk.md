# What a bucket refused stayed on the local disk

**Found by** a model's reading of the code, after a tester had shown the same of the witness's records.

**How it would show.** Beside a bucket that takes no uploads, each shard leaves a checkpoint in `archive/staging/`, and each try to mark the bucket leaves an empty file under a new name.

**Cause.** A file for a bucket is written locally and stored by its rename. Each writer deleted its draft if the name was taken, and none did if the rename threw.

**Fix.** The bucket's disk deletes a file that it fails to store, so no writer has to. Each look for backups in a bucket also listed every file of every backup, and now lists only their folders.

**Test.** `BucketTest.aFileThatTheBucketRefusesDoesNotStayOnTheLocalDisk`.
