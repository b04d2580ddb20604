# Quotes

## Problem

A model tester that played a market maker needed 1,000 replaces to move 50 ladders. Each that failed left its old price live, and one sweep took 250 quotes of 250.
A quote should move a ladder in one step, for a third of the processor time of 20 replaces, or better a tenth.

## Where the levels live

Funds lists open orders and sends every removal, so it must know of levels. But it cannot know which of them a quote will keep: that depends on fills that are still in flight.

| Option | For | Against |
|---|---|---|
| Each level is an order in funds and in the logs | Listings and removals need no change | Funds would have to name levels before the shard has decided them. Three members would each add and end 20 orders for a quote, which alone is about the cost of 20 replaces there |
| Funds knows only a sum | Cheapest | `orders` would have to ask the shards, at another cursor than the rest of its rows |
| **One row for the ladder, and one record for each change** | A quote is one lookup and a run of stores | A row has room for 64 levels, 2.6 KB, however few it holds |

Only the last was built, so the first row's cost is an estimate. In the shard a level is an ordinary order under a key that no client can use, so matching, auctions and the breaker did not change.

The ladder has a *stand-in* among funds' orders, with a negative id. Mass cancels, timers, freezes, a key's revocation, restores and splits all find it as they find any order, and none of their code changed.
The price of that was [one bug](bugs/ladder-removed-only-once.md): an order is removed once, and a ladder many times.

## Locks

A quote locks its need less what the side will hold when it arrives. That is the smaller of the last quote's need and what funds still holds, which is exact for any number of quotes in flight.
The last quote's need alone, as for a replace, would never notice a fill while quotes keep coming, and the outermost level would stay short for good.

A level that is left out frees its lock, so a quote that is already on its way can be short without any fill. Keeping that money locked would need funds to know the largest quote in flight. It was not built.

## The protection's pull

The ladder must go in the middle of a sweep, yet the pull has a `pair_seq` of its own. Logging it at once would make the numbers run backwards, since the sweep goes on under its own.
So the levels leave the book at once, and the record waits until the request has ended. One sweep can trip thousands of makers, so those records come in pieces, and the request counts as unfinished until the last.

The window is exact: a queue of fills, merged by their time. A limit that falls quiet would keep its queue for good, so each new fill also looks at two others.

For the limit across pairs, three ways to reach the shards were weighed. Riding on each quote leaves ladders that already stand unguarded. A copy of the request for each shard takes numbers and makes reports.
So it is a record of its own, like an auction's prompt. Funds ignores a shard's fills until that shard has answered the latest setting, or fills from before a maker re-armed would trip it again.

## FIX

Receipts are by account and id, and one MassQuote has one id on many pairs. A quote's number already stops a second copy, so FIX quotes have no receipt.
That leaves a resent quote whose first copy never came, perhaps with a mass cancel behind it that did. It is made to fail, and so only pulls. Nobody wants prices from before an outage anyway.

HTTP and WebSocket do keep receipts. Keying every quote's by its pair was rejected, since `status` finds a request by account and id alone.
So only a quote whose id is taken has [a receipt by pair](bugs/one-id-on-two-pairs-leaves-a-ladder-live.md).

Forty ExecutionReports for each quote would cost more than the replaces did. One QuoteStatusReport stands for them.

## Tests

`sim --quotes` is an option so that plain seeds keep their stories. It sends no limit across pairs, which the checker does not know. The plain book and funds' random trading do, and 150 seeds with such limits and without the checker passed the audit.

## Cost

The target was that a new ladder of 20 levels costs at most a third of 20 replaces, and the aim a tenth. [Measured](figures-0.6.0.md#a-ladder), it is 0.27 at full speed, and 0.82 at 15,000 ladders a second.
At that rate both cost several times as much for each ladder, so most of the time probably goes on waking and syncing for small batches, which a quote does not save. [Reusing a ladder's orders](level-pages.md#fewer-look-ups) came after that run.

## Wrong guesses

- A ladder travels among a request's options, and `Request.with` replaced those whole. So `send` turned every quote into a pull, as any program would that set a deadline. Every test below the command passed. It now keeps them.
- An entry that was cut short for its pulls had not spent its budget, so the shard went on with the request inside the same entry. The test that cuts every step short found it.
- FIX reported every ending of a level as Canceled, even `filled`, right after the fill. The test waited for the messages that it expected and skipped the rest. A user's script that counted them found it.
- A MassQuote's limit by value went only with the first symbol of each quote asset, to save requests. If that symbol's shard was down, the other ladders stood with no limit. It now goes with each.
