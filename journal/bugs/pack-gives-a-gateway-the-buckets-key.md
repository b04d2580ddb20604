# `pack` gave a gateway's host the bucket's key

**Found by** reading.

**How it showed.** A host with only gateways, which face clients, got `archive.toml` and `inherited.toml`.

**Cause.** Every host got both.

**Fix.** Only a host with a process that opens the archive does.

**Test.** `HostFolderTest`.
