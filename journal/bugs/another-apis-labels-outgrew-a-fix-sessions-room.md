# A FIX session whose orders another API had labelled fell silent at a mass cancel

**Found by** a model tester, on real processes, as the rest of [an earlier bug](renamed-orders-outgrew-a-fix-sessions-room.md).

**How it showed.** With a disk budget of 48 MiB, three sessions placed 17,000 orders each, with numbers as ids. HTTP replaced each with a label of 47 characters. After a mass cancel a session heard of no end, nor did its later Logons.

**Cause.** Only the session's own replaces were checked against its room for stored messages. Another's label added an alias and a label to its table all the same.

**Fix.** An order keeps its name if the session has no room for the label, as it does if the label is another order's. The replace is reported under that name, and so is the order in a list of open orders.

**Not taken.** Storing a block of ends in parts: the table would still be beyond the session's claim.

**Not checked.** After a gap, or a time without an account, a session takes the labels from funds' list whatever its room, since it cannot tell its own from another's.

**Tests.** `FixBudgetTest.norDoesItTakeMoreLabelsFromAnotherApi` and `anOrderWhoseLabelFoundNoRoomIsListedUnderItsOwnName`.

**Cost.** A session whose room is used up cannot name an order by a label that it has not taken. The order's earlier `ClOrdID` still works.
