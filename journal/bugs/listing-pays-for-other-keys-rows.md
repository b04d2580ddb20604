# A listing paid for other keys' rows

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Beside another firm's 1.2 million orders, a drop copy of ten empty accounts with a rate of 10 could never log on.

**Cause.** A page looked at 8,192 places of the whole table, and each page cost the key a call. Listing balances had the same fault.

**Fix.** A page now searches on, as many places in each turn as before, until it is full or has taken a quarter of a second (`TablePage`). It only collects places, and reads them together at the end,
so it is still true at one cursor. Leaving empty pages free would not have helped a firm whose few orders are scattered over the table.

**Test.** `ReadTest.aKeysPagesDoNotGrowWithOtherKeysOrdersAndBalances`.
