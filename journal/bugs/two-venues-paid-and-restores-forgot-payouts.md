# Two venues paid, and a restore forgot what was paid

**Seen.** With two mounts of one name, or storage that was given up and came back, a restored venue and the old one both confirmed withdrawals. A restore undid paid withdrawals, and booking one
again before its lost deposit used up its reference. In the feed a rebooking looked like a new payout, equal rows of a batch had the same bytes, a drill passed for the newest venue, and an old venue called its successor's history over.

**Cause.** The new venue had to find each rival, and nothing outside the cluster knew of payouts.

**Fix.** [The payout log](../payout-log.md), with ids, epochs and `rebooked` for custody. A later history than the venue's own is refused as `superseded`.

**Tests.** `PayoutTest`, `RivalsTest`, `PayoutLogTest` and `verify/model/payouts.pml`.
