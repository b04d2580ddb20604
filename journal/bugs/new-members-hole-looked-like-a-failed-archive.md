# A new member's hole looked like a failed archive

Found by a model tester that had not written the code.

**How it showed.** After its disk was replaced, a funds member said for a second that it could not archive, since the log did not read back. An `audit` in that second would have failed.

**Cause.** By reading: its log begins as a hole before the snapshot that it fetched, and `LogShipper` tried to send that part before it had been filled in or given up.

**Fix.** Until the log is whole, entries that do not read back are tried again and are not held against the archive. The ledger's archiver already waited so.

**Test.** `LogShipperTest`.

**Cost.** None.
