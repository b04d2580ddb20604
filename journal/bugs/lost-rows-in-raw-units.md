# `lost.csv` gave a deposit of 2.5 as 250000000

Found by a model tester that had not written the code, on real processes.

**How it showed.** An asset and a pair were listed after the surviving funds log's end. `force-recover` listed their transfers and trades as `asset 3` and `pair 2`, in units, ticks and lots, in the columns that otherwise have amounts.

**Cause.** Rows were written by the survivor's listing, although the logs that held them also held the operations that listed those.

**Fix.** The listing is first extended by those operations (`LaterListings`): from the survivor's kept tail, the ledger and the transfer lane.

**Left.** If neither the ledger nor the transfer lane has the listing, a shard's rows are still in ticks and lots, beside a pair's number in place of its name.

**Test.** `BackupTest.aForcedRecoveryListsAmountsInAnAssetAndAPairWhoseListingIsLost`.

**Cost.** The command reads the transfer lane and the ledger's end once more.
