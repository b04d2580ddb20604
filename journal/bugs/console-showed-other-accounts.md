# The console showed a key for some accounts what belongs to all

Found by a model tester that had not written the code.

**How it showed.** An operator's key for accounts 100 to 199 got every frozen account from `/console/state`, with the venue's total and fees of each asset. Funds tells that key neither.

**Cause.** The route checked the key's access, and not its accounts.

**Fix.** `ConsoleView` is made for a key. It lists only that key's frozen accounts, and gives the totals only to a key for all accounts. The page says why they are absent.

**Test.** `ConsoleViewTest`.

**Cost.** None.
