# Two `pair protect` commands at once undid each other

Found by a model tester that had not written the code, by running two side by side.

**How it showed.** One command set the collar and the other the largest quantity. Both said `done`, and only one guard was on.

**Cause.** The command read all three guards, changed its own, and sent all three. A rerun from `pending/` sent old values in the same way.

**Fix.** The command sends only the guards that it was given, as the new operation `ChangeGuards`. Funds takes the others from the
pair as it decides, and logs the whole as `SetProtection`, so the ledger's format and its readers are as before. The other commands
that change a pair already name only what they change.

**Test.** `OperatorTest.twoChangesOfDifferentGuardsBothHoldAndTheLedgerHasAllThreeOfEach`.

**Cost.** One new operation, which a cluster of an earlier release does not know.
