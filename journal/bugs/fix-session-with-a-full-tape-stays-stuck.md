# A FIX session whose open orders fill its tape's room stays stuck

**Found** by a model tester that had not written the code, on running processes. Fixed in 0.6.0.

**How it showed.** With a disk budget of 48 MiB, a session fell silent after 54,059 resting orders. Its Logons, and those of a new session of its key, then got no reply, also once HTTP had cancelled the orders, and after a restart.
With eight drop copies, 15,000 orders were enough for five of them.

**Cause.** A stall bounds a tape's messages, but not its table of orders. A tape shrinks only by a restatement, which is written beside the old one, and the cancels' reports come before it. Funds refuses all growth once the room is full, and drops only tapes that are out of use.

**Weighed for 0.5.0, and not built.**

- Refusing orders while a restatement still fits would spare a lone trading session, but not a drop copy, whose orders come from elsewhere.
- Letting a block that shrinks its tape pass the ceiling is not enough, since the reports that empty the table must be stored first.
- Letting those pass as well would undo the bound that keeps tapes within the disk budget.

By reading, a tape goes with its key, or once it has been unused for a day and its room is needed.

**Fix.** The first of those, now that a drop copy can do without rows, as its [totals come from the core](../order-totals.md). With each block funds says how long the tape can count on becoming: its length and half of what
the key could add. A table may grow to a third of that. Beyond it a trading session's orders are `too_many_orders`, and a drop copy keeps no row.

**Cost.** With that budget, a session now holds about 20,000 such orders. The default budget leaves the limit of 368,000. The end of a plain order without a row or fills lacks `OrderQty` and `Price`.

**What is left.** Room has [since been reserved](later-fix-sessions-stalled-an-earlier-one.md). A budget too small for one entry's reports still stops a session,
and a tape that 0.5.0 filled needs a larger budget.

**Tests.** `FixBudgetTest.aSessionTakesNoMoreOrdersThanItCanReportTheEndsOf` and `aDropCopyReportsMoreOrdersThanItHasRoomToFollow`.
