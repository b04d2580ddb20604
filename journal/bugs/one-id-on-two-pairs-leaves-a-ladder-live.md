# One id on two pairs left a ladder live

**Found** by a model tester, over HTTP.

**Shown as:** a mass quote pulled two pairs under one id. The second pull was rejected as `duplicate_id`, and its prices stood. So did those of a pull with an open order's id, through every API.

**Cause:** a quote's id rises for each account and pair, but receipts and the check against open orders went by account and id.

**Fix:** a quote is not checked against open orders. If another request has the receipt for its id, it gets one under a key that includes its pair, and the client names the pair when it asks for a repeat's fate.
Such a receipt leaves no trace among the forgotten ids. So once any receipt has been dropped, an old retry without one is `too_old` unless its id is above the last on its pair.
A first version said so even before any had been dropped, which `QuoteSeedsTest` caught.

A 400 for a mass quote that repeated an id was tried first, and left single quotes as they were. Giving such a quote no receipt, as in FIX, would have let the copy of a rejected one act.

**Tests:** three in funds' `QuoteTest`, from `oneIdQuotesAndPullsSeveralPairsEachOnce` on, and `QuotesTest.oneIdServesSeveralPairsAndEachRepeatHasItsOwnFate`.
