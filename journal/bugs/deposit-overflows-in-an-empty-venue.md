# With two partitions, a deposit was rejected as `overflow` in an empty venue

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A million coins with 12 decimals came in by one partition, were sold, and left by the other. The fifth such deposit was rejected for good.

**Cause.** Each partition kept its deposits less its own withdrawals within a fixed share of 2^63 − 1. A trade does not move that count.

**Fix.** A partition that lacks room asks the others through the ledger (`DepositRoom`, `RoomStep`): first how much they have, and, if that is enough, the one with most for some. Room leaves with the donor's answer and arrives
with the ledger position that holds it, so no failover loses or doubles any. Each partition's count of deposits now wraps, since only their sum is bounded.

**Not taken.** Handing room over at the first question: a mistyped deposit would take all the others' room, and their next deposits would depend on settlement.

**Cost.** A new kind of ledger record, which no listing shows. A deposit beyond its partition's room takes two or more trips through the ledger, and needs settlement and every partition.

**A second try.** Another model tester had two large deposits at once rejected on three partitions, though both fitted: the answers had missed room that was on its way between two others.
`overflow` now comes only from a round of answers during which no room changed hands.

**Tests.** `DepositRoomTest`. `ExtremeAmountsTest` now reaches these steps too.
