# One transfer key took all the room for balances, for good

**Found by** a model tester, with `memory_bytes` of 64 MiB and no fault.

**How it showed.** A firm's key paid a unit into its own accounts until it was refused. Another firm's order for an asset that it had never held was then `at_capacity`, as was a deposit for a new account.

**Cause.** Deposits and orders were held only to the size of the tables.

**Fix.** The last thirty-second of each table is charged to keys in the log, and shared by the rule for open orders (`BalanceShares`). That rule for the whole table would have cost a lone custodian an eighth.
An order is charged when it is accepted, since its fill cannot be refused. The charge names the balance, so a maker's further orders for it are free.
Shares are of what has been charged and not of the table's size, or a key could rest orders early and then use up the others' shares by filling them.

**Cost.** A lone key stops at 99.2% of each limit. A charge is never given back. A table of balances that an earlier release filled can grow by a thirty-second more, into the room that is kept for fills.

**Test.** `BalanceShareTest`.
