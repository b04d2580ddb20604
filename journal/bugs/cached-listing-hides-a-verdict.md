# A mount's cache hid a notice or a verdict

**Found by** a model tester, on real processes.

**How it showed.** On sshfs, the old cluster paid for 46 s after the restored venue had. An old site renewed its lease after the promotion, and traded.

**Cause.** Both took a plain listing for fresh. The mount remembered that `ended/` was absent, or kept a listing for 20 s.

**Fix.** `Disk.listAfresh`. Unless the file system is known to be local, it makes a file, requires the listing to show it, and deletes it. An absent folder is found by its parent's listing, so its name is never looked up. That costs a create and a delete for each look, and a witness that is full renews no lease. A mount that adds its own files to a cached listing would still pass. Real NFS was not run.

**Test.** `FreshListingTest`, and the tester's scripts on sshfs.
