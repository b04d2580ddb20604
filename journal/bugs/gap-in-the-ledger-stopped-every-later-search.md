# A gap in the ledger stopped every later search

**Found by** a model tester, on real processes.

**How it showed.** A venue was restored over a lost file of its ledger, and traded on. `trades --from`, the post-trade feed and `reverse` then failed for all that it did, for good. Nothing was answered wrongly.

**Cause.** The index stopped at the gap, and every search read on from there. So did the one for reversals, which each page needs.

**Fix.** A search passes over a gap only where what follows shows that nothing in it is wanted:

| Search | Passes when |
|---|---|
| From a time | An entry after the gap is older than that |
| For one trade | It is found after the gap. Otherwise it fails, and does not deny the trade |
| For the reversals of a page | The whole page lies after the gap |

The index goes on after a gap that no copy can fill, and goes back to it if that changes.

**Test.** `LedgerSearchTest.whatFollowsAGapIsFoundAndNothingInItIsDenied`.

Four more reads were [fixed later](some-reads-still-stop-at-a-gap-in-the-ledger.md).
