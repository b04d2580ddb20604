# A twin that could not read its archive counted as whole

**Found by** a model tester that had not written the code, on real processes, with one flipped byte in an old file of the ledger.

**How it showed.** After its start the twin noted that it could not index the ledger, and `ready-to-stop` still let the other twin go. With that host gone, `trades` and `backup` failed.

**Cause.** A start reads only the archive's latest files. The indexes and the searches told nobody of a read that failed. Consumers and audits did, but that only began a pass from the archive's start, during which the copy stayed whole.

**Fix.** Every reader names the position. The scrubber reads that file ahead of its pass, and if it is damaged the copy is not whole until it is mended. The mark of what is verified goes back too, so a restart does not forget it.
A failed read is not taken for damage unchecked, since a client can make one fail with a cursor of its own making.

**Left as it is.** Damage that no read has met is found by the next routine pass. To read a whole archive before each `ready-to-stop` would take two hours a terabyte.

**Test.** `ArchivingTest.aFailedReadOfAnOldFileCountsAtOnceAndThroughARestartIfTheFileIsDamaged` and `LogFilesTest`.
