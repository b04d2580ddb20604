# A split halved the room for balances

Found by a model tester that had not written the code, by reading, and staged in a test of the funds machine.

**How it showed.** A venue with two thirds of the balances that settlement's heap can hold added a partition. Deposits to new accounts were then refused as `at_capacity`.

**Cause.** Each partition gets an equal part of that heap, and compared it with its whole table. Both halves of a split keep every balance, so each was counted twice.

**Fix.** Near the limit, a leader that has been through a split counts the other half's balances, a few in each turn, and leaves them out (`StrayBalances`). They still count against the heap of funds.

**Cost.** Each such leader reads its table of balances once, in pieces of 65,536. Until it has, the lower limit holds.

**Test.** `StrayBalancesTest`.
