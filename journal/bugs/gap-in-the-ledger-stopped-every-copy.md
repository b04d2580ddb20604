# A gap in the ledger stopped every copy of the venue

**Found by** reading, beside [the same fault in restores](no-backup-could-be-restored-after-a-lost-archive.md).

**How it showed.** Once a file of the ledger was lost for good, `backup --to` failed. `standby init` and `force-recover` copy the venue by the same code.

**Cause.** They read the ledger as one log, from its start.

**Fix.** If every twin says that its archive is there and lacks the entries, the copy goes on after the gap, and says so. What came before is kept in the backup's `ledger/`, and a restore archives it.

**Test.** `WholeCopiesTest.aLedgerWithGapsIsBackedUpAndRestoredWithAllThatIsLeft`.

**Cost.** `--reuse` shares nothing with such a backup. Of a damaged file, it has only what precedes the damage.

That left such a venue [without a standby](gap-in-the-ledger-ruled-out-a-standby.md).
