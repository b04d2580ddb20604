# A file of transfers that was answered `forbidden` had moved money

**Found by** a model tester that had not written the code, on real processes with no fault.

**How it showed.** A file whose last row named an account outside its key was `forbidden`, after 4,096 rows had been credited. With two partitions, two rows were enough. The corrected file needed a new id, and paid those rows twice.

**Cause.** Funds checks the key for each chunk, and the client does not know its key's range.

**Fix.** Before a batch that takes several calls, the library asks funds a question about its lowest and its highest account, which is `forbidden` if the key lacks either. A key covers one range, so that settles every row.

**Cost.** One more round trip for such a batch. A Java client of 0.4.0 does not ask.

**Test.** `CallsInDoubtTest.aBatchWithAnAccountBeyondItsKeyMovesNothing`.
