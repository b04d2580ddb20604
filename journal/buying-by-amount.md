# Buying by amount, and levels that shrink

**The problem.** A tester, a model, used the venue as a broker would. A retail buy of "250 USD" needed a guessed quantity, and ended as `expired` when it had done just what was asked.
And a fill of 0.001 in flight made a requote lose its whole ask of 10, in five tries of five, although the account held a million.

## A buy with no quantity

| Option | Verdict |
|---|---|
| The gateway or funds makes up a huge quantity | Every record would show a figure that nobody sent, and a retry after a change of `max_quantity` would differ from its first copy |
| A new order field | The order would leave the plain path, and there would be two ways to say "no quantity" |
| A quantity of zero, which was always rejected | Taken. No format changes, and a release that does not know it rejects it |

The cost is in the readers, since `total - filled` is negative for such an order. Each was gone through: reports, status, closed orders, the feed of orders, `history`, the audit's bound on a trade, and FIX.
Funds' estimate of a taker's work divides the amount by the best sampled ask. Without that, an amount would count as no work, and one key could stall a shard with sweeps.

**FIX.** Engines expect the last fill to say that an order is filled. But a fill is not known to be the last: a maker's protection, or the self-trade rule, can change the next price after it, and a giant order's pieces are sent apart.
So a restatement follows the fills, with `OrdStatus` 2 and the quantity that was bought.

**An empty book.** An order that spends its amount exactly as the book runs out is `filled`. The last price stands for the next, which could only be higher.

## A level that shrinks

Each level now takes the lots that the rest of its side's lock pays for. So a cheaper bid further out may use what a dearer one could not.
The mark is a spare bit of the level's flags, which clients of 0.6.0 pass over. A `done` for the part that was cut would have given one level two outcomes.

The checker accepts a level that is left out whole only where a run starts under the old rules.
