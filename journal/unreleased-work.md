# Work that is kept only in the history

Commit `6e830f02` has the tree of work that followed `a553feb1`, and on which no full test run ever passed. Its own commits, up to `32807a13`, and its side branches are gone.

It holds stop orders, fee classes and firms, relisting, an order-by-order market feed, the order log switched on, a standby for several partitions, going on from one surviving member, speed work on the book and the tables, and a shorter manual.
Its `journal/` describes each, and its README has their open bugs. Only bug fixes have been taken from it.
