# A closed buy by amount lacked `filled`

A buy by amount that bought nothing was listed among the closed orders with no `filled`, over HTTP and by `orders --closed`. A broker could not tell it from an order whose record had expired.

A row whose total and fills were both zero meant "the terms were not found", and such an order has no total. Each reader had its own copy of that test.

The row now carries the order's `max_spend`, which is its only term, and `ClosedOrder.hasTerms` is the one test. `BrokerTest` covers both readers.
