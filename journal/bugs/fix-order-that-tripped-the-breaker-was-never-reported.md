# A FIX order that tripped the breaker was never reported

**Found by** a model tester, on real processes, with no fault.

**How it showed.** A bid with `cancel_maker` ended an offer of its firm's other account, tripped the breaker in front of 17,000 offers, and filled in the uncross.
Its session got no New and no fill. A replace that did the same got its fills and no Replaced. In the Java library, no event of such a request had `firstResult`.

**Cause.** A FIX session acknowledges a request at its first event, so that reports follow from the logs alone. It took every later piece of a request for one that had been acknowledged.
But a first piece can hold only the ends of other orders: a firm's, which go to another account, or levels, which go to another class. With no New there was no row, and without a row fills are another session's.

**Options.**

| | Against |
|---|---|
| The shard never ends a piece before the request's own first event, as it does for a sweep | Joining an auction looks at every order that the bid crosses, so the entry would have no bound. Old logs would keep the bug |
| The shard marks a later piece as still unannounced | A new format in the shard's log, so nothing is mended until an upgrade is finalized |
| Announce at the end of the first piece | A replace's report needs its order's state and label, which only an event of that order brings |
| **Ask the session's table** | A drop copy has no row for a tracked order, so it must make one when it announces at another order's end |

**Fix.** `Executions.wasAnnounced`: a new order has been announced if it has a row, and a replace if the row has its price and quantity. The table is stored, so this holds when another gateway takes over between the pieces.
A New says what was locked, and the protocol gives a later piece nothing locked. Changing that could make a client count the lock twice, so it comes in a record of its own, which older clients pass over.
The library carries `firstResult` from piece to piece.

**Cost.** A few bytes for each later piece. A drop copy that has no room for rows may repeat such a New, under the same `ExecID`.

**Test.** `FixPiecesTest`: five kinds of offer in the way, by a new order and by a replace, for a trading session and a drop copy. Eight of its eleven cases failed before.
