# A FIX session that had renamed its orders fell silent at a mass cancel

**Found by** a model tester, on real processes, as the rest of [an earlier bug](late-fix-session-could-not-report-its-cancels.md).

**How it showed.** With a disk budget of 48 MiB, a session placed 17,000 orders with numbers as ids, replaced them under long `ClOrdID`s, and sent a mass cancel. It heard of no end, nor did its later Logons.

**Cause.** Only a new order was checked against the room for stored messages. An order's first replace adds an alias and a label, which take its 40 bytes to 129.

**Fix.** That replace is `too_many_orders` if the room would not hold it and the others on their way. Later replaces of the order add nothing, and are never refused for room. Nor is a cancel.

**Not taken.** Keeping the room for a replace with every order. A session would hold a third fewer than the manual says.

**Not checked**, as for new orders: a copy with `PossDupFlag`. Another API's labels are [a bug of their own](another-apis-labels-outgrew-a-fix-sessions-room.md).

**Test.** `FixBudgetTest.norDoesItRenameMoreOfThem`.

**Cost.** A session that is at its limit of orders must cancel some before it can replace others for the first time.
