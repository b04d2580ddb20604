# Two accounts' orders ended under one ExecID

**Found by** a model tester, 13 times in 70 s of random load on a firm's drop copy.

**How it showed.** One self-trade ended two orders that had the same id in two accounts. Both reports had one `ExecID`, so a firm that drops repeats kept one order open.

**Cause.** An end's `ExecID` was the pair, the `pair_seq` and the order's id. That was unique until firms let one request end other accounts' orders. A taker and its maker under `cancel_both`, and two accounts' levels, had it too.

**Fix.** The end of an order that another account has caused has the account after the id. All other ids stay as they were.
A resend renders a stored report again, so the choice is a bit in the stored report. A gateway of 0.7.0 would pass over that bit, and resend under the old id, so it is set only once the upgrade is finalized.
Adding the account to every end was rejected: it lengthens the commonest report for a rare case.

**Test.** `FixFirmsTest`, which also resends reports from before and after the upgrade.
