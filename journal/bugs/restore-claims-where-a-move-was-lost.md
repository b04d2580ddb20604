# A restore claimed where the record of a move had been lost

**Found by** a model tester, who was trying to break [the fix for holes](restore-claims-in-a-hole-of-the-payout-log.md).

**How it showed.** The old place lost its last file. A restore of an earlier backup claimed there, and custody paid one withdrawal twice. A move also went through over a record that had been emptied, which then nothing could mend.

**Cause.** The end of one place was taken for the end of the log, and a move looked only at names.

**Fix.** A move is stored twice, by its writer and by each reader that finds the second copy missing. Before a move out of a folder, the latest records are read whole.

**Test.** `PayoutFilesTest.aMoveIsFollowedAlthoughItsRecordWasLostAndWasItsPlacesLast` and `noMoveLeavesADamagedRecordBehind`.
