# The retry of a rebooked withdrawal was called another transfer

**Found by** a model tester.

**How it showed.** Assets that were listed after the backup were listed again in another order. The retry of a paid withdrawal then got 409, which invites a new reference.

**Cause.** A batch's hash covers its assets' ids. Hashing names instead would change the hash of every batch that has been sent.

**Fix.** Funds keeps each rebooked row. If one's asset has a new id, the batch is compared with those rows, and not by its hash.

**Still true.** For such a batch, other contents show only in the rows that were paid.

**Test.** `PayoutTest.theRetryOfAPayoutIsRepeatedAlthoughItsAssetHasAnotherId`.
