# The market feed, order by order

**Problem.** A maker could not tell its place in a queue. Each resting order needs a public name that its owner also learns, that is the same on every gateway, and that costs orders next to nothing.

| The id | Why not, or why |
|---|---|
| A counter, logged with each `resting` | About four more bytes in half of all results, and gateways could no longer copy those unread |
| The order's slot in the shard | Slots are reused at once, and say nothing of priority |
| A keyed hash of account and id | It does not change when the order loses its place, and a new subscriber could not order a queue |
| **100 × the `pair_seq` at which it took its place**, plus a level's index | Every reader has that already. It rises with time, so it also gives the queue's order |

The log states an id only when a replace or a quote keeps a place. A shard stores eight bytes for each slot (`PlaceNames`), since a gateway that starts to follow must be given the ids of old orders.
Orders from before 0.6.0 have none, and go by their negated slots. Their order among themselves is lost, which seemed better than a walk over every book at the upgrade.

A gateway's copy of the books had every order already. Each change gives an order as it now is, so a new subscriber's book can come in pieces among the changes, as deep levels do, and nothing is ever copied whole.
With no such subscriber, a change costs one test.

**Not done.** There is no HTTP question for it: a book in pages is useless without the changes between them. FIX reports no resting level, so a maker there does not learn its levels' ids.
