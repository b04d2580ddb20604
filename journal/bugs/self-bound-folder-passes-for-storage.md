# A folder that systemd bound onto itself passed for storage

**Found by** a model tester of 0.5.0, in a mount namespace.

**How it showed.** With the archive's mount point in `ReadWritePaths=`, storage that was mounted after the start counted as away, and nothing was archived.

**Cause.** systemd binds such a folder onto itself. Any line of the mount table was taken for storage, so the process claimed the bare folder.

**Fix.** A mount that shows the very folder that it covers is no storage.

**Test.** `MountTableTest`.
