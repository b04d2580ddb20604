# A FIX cancel ended the wrong order, or missed

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A replace's `ClOrdID` that was used again a day later still named its old order. A cancel that named a replace which had been turned down was `too_late`. So was one that named the label from another API's replace.

**Cause.** An alias was made when a replace was sent, and removed at several other places, some of which a copy or a refusal missed. Funds forgets a replace's id while its order is open.

**Fix.** An alias exists exactly while its order has that label, and is kept by the one method that writes the order's row. Its `ClOrdID` is a duplicate meanwhile. Every other name of a replace is in `TransientClOrdIds`, until the client has confirmed
the message that ended it and all that it sent before is decided. Aliases that earlier releases left behind are retired at the first Logon, and aliases no longer count against the limit on orders.

**Cost.** About three more small records on the tape for each replace.

**Tests.** `FixNamesTest`.
