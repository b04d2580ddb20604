# Old news of a pair got the present pause

**Found by** a model, with the recorder of clients' traffic, on real processes (seed 8104, with a standby).

**How it showed.** One WebSocket was told a pair's notice with `open`. Another, which resumed during a later pause, was told the same notice with `auction`.

**Cause.** An [earlier fix](paused-pair-is-called-open.md) joined each notice with what its connection knew of pauses on delivery. For the same reason, news that ended a pause could say `auction`,
and news in a pause could say `open` just after a gap, or while funds was silent.

**Fix.** Funds decides once, as it logs the change, whether the pair is paused. The answer goes with the pair's terms through the transfer lane and the ledger, so every delivery has it.
For that, funds now keeps a pause's end through a halt, and drops it when an operator ends the pause.

**Not changed.** FIX still gives late news the later status, since its last SecurityStatus is all that a firm goes by, and it stores each message once. The market feed is never resumed, and has the state of its depth.
A trip whose result funds has yet to get is not in the notice. The `phase` notices have it.

**Not taken.** Telling only the operator's state would call a paused pair open again. Joining by time in the gateway needs phases from before the cursor, which nobody keeps.

**A failed try.** Terms made from such news first dropped the mark, and `audit`, which applies each operation to the logged terms again, then saw a difference.

**Cost.** One more tagged field of a pair, which older clients pass over. Notices logged by earlier releases have the operator's state. A WebSocket no longer asks funds for the pauses.

**Tests.** `AuctionsTest.newsOfAPairReadsTheSameWheneverItIsTold`, and funds' `AuctionTest.newsOfThePairHasItsPauseUntilThatRunsOutInAHalt` with the two after it.
