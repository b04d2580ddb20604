# `audit` excused a partition that had already heard of a halt

**Found by** reading, and staged with a leader that is made to accept such an order.

**How it showed.** Another partition's trades and withdrawals passed for 2 s after a halt or a freeze, even if that partition knew of it. No real run has made one.

**Cause.** The ledger does not say when a partition heard.

**Fix.** Its own log does. The replay of funds now names each order, quote or withdrawal that follows the halt or freeze there.

**Test.** `RevocationTest.theAuditAlsoNamesAnOrderThatWasAcceptedJustAfterAFreezeOrAHalt`.

**Left.** The 2 s still hold before the replayed stretch. Calling all such trades doubtful would fail the audit of every sound venue with two partitions.
