# A sound file before a gap in the ledger was called damaged

**Found by** a model tester, on real processes.

**How it showed.** After a restore over a lost file of the ledger, `kestrel archive` asked for ever for a sound copy of the intact file before it.

**Cause.** A ledger's file was taken to end where the next one starts. That false alarm was also the only way in which a restore told of a gap in the middle.

**Fix.** A file is damaged if its own bytes do not verify. The restore finds gaps by the files' sizes, and names them as gaps.

**Test.** `EarlierRecordTest.aSoundFileBeforeAGapIsNotCalledDamaged`.
