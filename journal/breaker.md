# The circuit breaker

## Problem

A model tester walked a pair from 99 to 21 with small sells inside one timestamp, since each trade moves the collar. With no guard set, which was the default, a market sell filled at 0.01 after a trade at 2,400.

## The window

No trade may be far from any trade in the window, so only the lowest and the highest count.

| Option | Why not |
|---|---|
| Keep every trade | 15 million in a minute of a crash |
| The lowest and highest of each second | Not exact at the window's edge, so nobody could re-run a book from the rule |
| **For each direction, a queue of the trades that may yet be the extreme** | Chosen. Exact, constant time on average, and at most one record for each price in the band |

Both bounds hold for both sides: a buy that meets a forgotten ask at 0.01 trips it too. Unlike the collar it has no least width of one tick, since an uncross always lets a cheap pair's price move.

A sweep's own trades count, so a buy that starts at 91 stops at 100. A `fok` must foresee that, but its prices run one way, so only its first can bind it. Time between its pieces only widens what is allowed.

Trades are kept only while a breaker is set, so other pairs pay nothing. When the window is made longer, what the old one had dropped stays dropped. That is done as the terms change,
since otherwise it would depend on when the queue was last looked at.

On three million requests with 400,000 trades and no trip, a shard wrote the same bytes with the default breaker as without. It took 241 to 314 ns a request against 236 to 289, in four runs each on a busy host.

## Turning orders away in a pause

Funds rejects an order that cannot rest once it has heard of the pause, and until the pause's time. An operator can end a pause early, and funds hears of that uncross a round trip later.
An order sent straight after the command would so have been rejected for good on an open pair. Funds therefore rejects only while the venue has the version that it had at the trip. After that it accepts, and the shard judges.

## The default

The commands give it, since only a cluster's folder says whether it is a test cluster. Generated traffic jumps about, and a pair that was already listed has traders who expect no pauses.
A pair with no trade and no reference price is unguarded until its first trade, which is why the manual advises an opening auction.
