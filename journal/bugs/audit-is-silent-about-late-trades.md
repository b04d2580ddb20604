# The audit passed over late trades without a word

Found by a model tester that had not written the code, while reviewing [the fix of its false alarms](sweep-trades-after-expiry.md).

**How it showed.** By reading, and then in a doctored ledger: a trade that was not marked prompt passed during any halt or freeze, and under outdated fees. That
covered all that 0.4.0 or earlier wrote, and the output was the same as for a full check.

**Cause.** The fix gave up the checks of halts and freezes wherever an entry's stamp might not be its order's.

**Fix.** Each trade's order was accepted within a window, which ends at its entry. It begins at the shard's last prompt entry, or at the listing of the newest
terms that any of its trades has needed, since a shard takes its input in order. A trade is a violation if no moment of the window allows it. If only an earlier moment
does, it is counted, and the output says `cannot be checked` and names the first. So every trade that 0.4.0's audit reported is still reported in one way or the other.

| Not chosen | Why |
|---|---|
| Failing the audit for such a trade | A sound venue would fail for ever after one halt during a sweep, which was the earlier bug |
| Telling late trades of old releases by a full entry before them | Expiries and failing `fok` orders put work off, and leave nothing in the ledger |
| Holding late trades to halts in a venue of several partitions | The ledger does not say which partition accepted the order, and all but the first hear of a halt later |

**Test.** `PlantedFaultTest.lateTradesAreHeldToWhatCameBeforeTheirShardsLastPromptOnesAndAreOtherwiseInDoubt`.

**Cost.** An audit can pass with trades that it could not judge. It says how many.
