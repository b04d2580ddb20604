# A network mount on a bound folder was taken for local

**Found by** a model tester, on real processes.

**How it showed.** The witness's folder was bound onto itself, as systemd does, with sshfs on top. Both sites confirmed for 6.6 s.

**Cause.** `Files.getFileStore` names the first mount at a point, so the listing was not probed.

**Fix.** A folder is local only if every mount on the way to it is. Always probing was not chosen, since its files would come and go under every tool that walks a local archive.

**Test.** `FreshListingTest.aNetworkMountOnABoundFolderIsNotLocal`.
