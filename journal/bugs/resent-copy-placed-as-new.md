# A copy that was resent as the manual says was placed as a new order

**Found by** model testers that had not written the code, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| An order was refused, and its cancel ended `too_late`. Its copies got 503 for a minute, and then one rested | The mark that the cancel left was dropped without a trace | It raises the account's highest forgotten id. Until then the copy gets the final `too_old` |
| `restore` ran before the old cluster was stopped, and an order that was sent in between was placed again | The new history was dated from the command | The first leader that runs in a history logs its time, and copies are judged by that |
| An order that was rejected as `unknown_account` was placed after the first deposit | The highest forgotten id is kept by the account's slot, and there was none | Such accounts share 65,536 words, by a hash |
| An order that had filled under 0.2.0 filled again after the upgrade | That release dropped receipts and kept no ids | A copy that may be as old as that release's last date is `too_old` |

All four took the lack of a trace for proof. So a dated copy is now also `too_old`, whatever its id, if it is as old as any receipt that has been dropped.

**Cost.** A step of the rules. On a venue that an earlier release restored, the history counts from the upgrade, so for an hour an undated copy without a receipt is `too_old`.

**Tests.** `ResentTest`, one case for each row.
