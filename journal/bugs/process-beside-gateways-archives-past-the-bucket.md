# A process that was added on a gateway's host archived past the bucket

**Found by** a model tester, on real processes. [An earlier fix](pack-gives-a-gateway-the-buckets-key.md) caused it.

**How it showed.** A restore from the bucket had none of a shard's 1,000 closed orders, and `audit` had passed.

**Cause.** The host had no `archive.toml`, so its new process took a local folder for the archive.

**Fix.** `pack` lists what it withheld, and only a gateway starts there without it. A host to which an operator fails to copy the file after a move to a bucket is still not noticed.

**Test.** `HostFolderTest`.
