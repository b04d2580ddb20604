# `AvgPx` is 0 once an order's filled value passes 63 bits

**Found** by a tester, a model, on real processes.

**How it showed.** The quote asset had 12 decimals, and a tick times a lot was one unit. One offer turned over 9.5 million across a replace, with a withdrawal between.
Its `AvgPx` was 0, and not 678.57. Fills, balances and `audit` were right.

**Cause.** An order's sum of ticks × lots is one word, which `OrderState.addValue` stops at 2^63 − 1. FIX prints that as 0, its custom for an average that is not known.
All accounts together cannot hold more units of an asset than that, so one order has to turn over more than the venue can hold.

**Tried.** Larger sums were packed into the word's negative half, with 59 significant bits, which changes no byte for smaller ones. The case then passed. But every fill rounds, and the errors add up.
For an order that had filled only at 60,000,000,007 ticks, one more lot past the limit made the average 60,000,000,006.99999992, and 10,000 made it 60,000,000,006.99954463:
below a seller's own limit, with nothing to show that it is wrong. Existing Java programs would also read a negative `filledValue`. That is worse than saying that the average is not known, so it was dropped.

**Tried next.** A second word in the FIX session alone, which went on from the last exact sum, and in its stored fills. On real processes the case then passed, with 678.57142857142857.
But a drop copy that logged on later had 0 for the same order's next fill, and so had a mass status and another session's status request, since those come from funds' one word.
One `ExecID` would have two averages, and the bug would stay, at the price of a new form of stored message. It was dropped.

**Ruled out by reading:**

| Way | Why not |
|---|---|
| Read the word as unsigned | It only doubles the limit, which replaces can pass as well, and Java programs read a negative sum |
| End a replace as `overflow` if the order could then pass the limit | It refuses replaces whose orders never would, such as that of the case's `control`. It also misses a sell that trades above its limit |
| Leave `AvgPx` out | FIX 4.4 requires it, so a stock engine would reject the fill. No trade has the price 0, so that figure at least cannot pass for an average |
| A second word throughout the venue | It is exact. Other fields follow the sum in reports, `TradeTotals`, `LevelList` and `MissedFill`, so an existing client would misread the rest of the frame. It needs a new version of the client protocol, new forms in the shards' logs and the ledger, and wider rows in `OrderNotes`, `PartFills`, `Ladders`, the receipts and FIX's `OrderTable`. A mistake there could lose fills, for a figure that no money depends on |

**Fix.** From the rules of 0.7.0 an order trades only the lots that fit, and then ends as `overflow`. It ends at once, and not when the next taker comes, because a shard's log can end another account's maker only right after its trade.
So a resting order always has room for one lot. A maker that has traded costs one more lookup of its value for each fill, of a row that the fill reads anyway.

**In an uncross** the first fix left the limit open, since ending an order there changes the volume by which the price was chosen.

| Way | Verdict |
|---|---|
| Trade the lots that fit, and go on | The announced volume is wrong, and the book can stay crossed. A second uncross would give one auction two prices |
| Bound it by an invariant | A seller trades above its limit, so only its earlier value and the price together tell |
| End it beforehand, as a removal, and find the price again | Taken. Every rule of an uncross stays exact, and every reader knows removals. It costs one walk over the orders that trade, in pieces |

An order that an uncross leaves with no room for one more lot is removed straight after it, so that a resting order always has that room.

**Tests.** `OverflowRulesTest` has the stories. `MatchingMachineTest.noOrdersValueOverflowsInAnyPhase` holds giant random orders to the plain book, whole and in pieces with restarts.
`OverflowPromisesTest` shows the checker's rules, which the simulator's small amounts never reach.
