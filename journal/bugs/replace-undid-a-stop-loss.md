# A replace that raced its trigger undid a stop-loss

**Found by** a model tester, on real processes. The manual had warned of it.

**How it showed.** An `oco` offered 5 at 105, with a stop at 98 and a stop limit of 97. Its owner lowered the quantity, and left the stop prices out. A trade at 98 came first. The replace ended `applied`, and moved the order from 97 back to 105, with no stop.

**Cause.** A triggered `oco` became a plain order, and a replace must give a price. Nothing in the request says which of the two the client meant.

**Fix.** The price says it. A replace that is valid for an `oco` has a price on the take-profit's side of the stop price. The shard keeps that stop price after the trigger, and fails a replace to a new price on that side as `wrong_type`.
Any other price would have been `bad_price` for the `oco`, so it is meant for the triggered order. It is a new rule, and holds for orders that are triggered after `upgrade finalize`.

| Not taken | Why |
|---|---|
| Funds marks a replace whose target it still knows as an `oco` | Funds hears of the trigger before the client does, so this closes only a part of the race |
| Fail only a replace at the old take-profit's price | A replace that moves the take-profit races too |
| Fail every replace of a triggered `oco` | A stop-loss that the market has passed must be able to follow it |
| Require `stop_price` | It breaks programs that follow the manual |

**Cost.** To move a triggered `oco` back beyond its stop price takes a cancel and a new order. Each one that rests has a row in a side table.

**Test.** `OcoRulesTest`, the reference shard, and the checker in `TriggerSeedsTest`, which catches the planted bug `replace-undoes-a-trigger`.
