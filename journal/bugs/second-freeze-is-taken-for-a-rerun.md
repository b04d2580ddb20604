# A second freeze was taken for a rerun, and the unfreeze before it then lifted it

Found by a model tester that had not written the code, in the fix that has a freeze decline waiting unfreezes.

**How it showed.** While a partition had no leader, an operator froze an account, unfroze it, and froze it again, from one folder. All three printed `done`, and the account then withdrew its money.

**Cause.** The first freeze was still in `pending/`, so the second was sent under its id. Funds gave the old decision, and declined nothing.

**Fix.** A freeze gets a new id while an unfreeze of its account is pending in the same folder.

An unfreeze that waits from another folder cannot be seen there. Funds [declines it](unfreeze-passes-an-absent-partition.md) at the freeze's rerun.

**Test.** `PendingActionTest`.

**Cost.** A true rerun beside such an unfreeze is logged as a second freeze.
