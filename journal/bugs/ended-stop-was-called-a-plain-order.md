# An ended stop was called a plain order

A stop was cancelled while it waited. Its cancel report had OrdType 3 and StopPx, but its status over FIX said that the firm had sent a market order, and `/v1/status` had no `stop_price`.

Funds dropped the stop price before it finished the order's receipt, and a receipt had no place for one. Neither had a row of a FIX session's table, from which a duplicate's rejection and an overtaken status are made.

A stop that waits has no fills, so both now keep its price in place of their value, as `OrderState` already did on the wire. No format grows. `FixStopsTest` covers a cancelled stop, one that ends as it arrives, and a duplicate after a move.

The status of a *rejected* stop has its price and quantity only, as that of any rejected order has no type.
