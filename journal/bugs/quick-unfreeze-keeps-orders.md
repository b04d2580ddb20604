# An unfreeze soon after a freeze dropped the freeze's cancels

**Found by** a model tester that had not written the code, on real processes with no fault.

**How it showed.** An account with a million orders was frozen, and unfrozen 2 s later. 606,784 orders stayed, and traded.

**Cause.** The leader cancelled an account's orders only for as long as it was frozen, and nothing in the log said that more was owed.

**Fix.** A freeze enters its account in a replicated table, `Clearings`, and a leader logs when it has sent the last removal. Until then the account's new orders are refused as `results_pending`, so none is cancelled with the old ones.

**Cost.** A step of the rules.

**Test.** `OperatorTest.anUnfreezeAtOnceStillCancelsTheEarlierOrdersAndNoLaterOneOnAnyLeader`.
