# A new drop copy skipped a fill, or counted one twice

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A first Logon got trades 1, 3 and 4. A drop copy that reconnected soon after its first Logon ended with `LeavesQty` -4. One whose key had a rate could never log on to 700 accounts.

**Cause.** The start listed the open orders to find their accounts, and then read each account with a cursor. An order that ended before the listing had no row, so its fill was dropped between others.
The cursors, which kept a fill from being counted again, were only in the connection's memory. And there was a call for each account.

**Fix.** Each page of the listing has the cursor at which it is true, so a copy of many accounts needs no other calls. A row notes that position on the tape. So does the drop copy for the last page, and its reports start there; earlier events only change its rows.

**Cost.** A page of orders ends with a cursor, which earlier clients do not read. The tape has a fourth format.

**Tests.** `FixResumeTest.aNewDropCopyLeavesNoFillOutBetweenOthers`, `aDropCopyThatWasListedAheadOfItsGatewayCountsNoFillTwiceAfterAMove` and `aDropCopyOfManyAccountsOpensWithinItsKeysRate`.
