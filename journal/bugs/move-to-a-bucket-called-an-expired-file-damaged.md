# A move to a bucket called an expired file damaged

**Found** by a model tester that tried to break the fixes of backups and restores, by reading.

**How it showed.** It was not run before the fix. On a venue that trades, `archive --bucket` would fail for a file of requests that had expired since it was listed.

**Cause.** A file that had gone looked like one with no header.

**Fix.** Such a file, or checkpoint, is passed over. A file of the ledger is not.

**Test.** Only the tester's script. The repository has none yet, since it needs a server that can hold an upload.
