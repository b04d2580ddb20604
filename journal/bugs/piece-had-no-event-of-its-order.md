# A piece of an order had none of its events

`sim --seed 64056302524 --everything` failed at `d5965bff1`: the checker's book kept an ask that the shard had ended.

The simulator cuts orders into pieces of a few makers. An order traded in its first piece, ended a level of its firm's other account in its second, and expired as its third began.
Its own reports show only a fill and an expiry, so the checker took it to have expired before it met that level. The shard was right, but nobody could re-run the book from that account's reports.

The shard already let no *first* piece end before the order's own first event. Now that holds for every piece, and a piece that goes on is still a multiple of the usual size.
A real piece has 4,096 makers and an order may pass only 1,000 of its own, so no real log changes. `BoundedWorkTest` has the case.
