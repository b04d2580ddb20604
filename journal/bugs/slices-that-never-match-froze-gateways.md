# Slices that never match froze every gateway

Found by a model tester that had not written the code.

**How it showed.** A key for one account opened 1,000 connections, each with 256 slices that span the account and do not hold it, and sent 10,000 orders. Other keys' cancels waited for minutes.

**Cause.** `SubscriptionIndex` grouped slices by eight moduli, shared by all keys, and filed any other as a plain range, to be compared with every event. A subscription's overlapping
slices were each visited too. Only the copies of an event that were written were charged.

**Fix.** Every modulus has its groups, so a lookup meets no slice that lacks the account, and a subscription's slices are joined first. `SliceShares` bounds what is left for each key:
the moduli, which every lookup visits; the ways in which one subscription can match; and the slices, which a change sorts again.

**Tests.** `SubscriptionIndexTest.aLookupMeetsNoSliceThatLacksTheAccountAndNoneTwice`, and the two tests of shares in `ContainmentTest`.

**Cost.** A key's subscriptions on one gateway may have 16 different moduli, 256 beyond the first of each, and 65,536 slices. Any number was taken before. Connections that follow the account but wait were [mended later](a-keys-crowd-slows-its-gateway.md).
