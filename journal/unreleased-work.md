# Work that is kept only in the history

Commit `6e830f02` has the tree of work that followed `a553feb1`, and on which no full test run ever passed. Its own commits, up to `32807a13`, and its side branches are gone.

It holds stop orders, fee classes and firms, relisting, an order-by-order market feed, the order log switched on, a standby for several partitions, going on from one surviving member, speed work on the book and the tables, and a shorter manual.
Its `journal/` describes each, and its README has their open bugs. Only bug fixes have been taken from it.

| Its bugs, by their files there | In this tree |
|---|---|
| `backup-prints-a-stack-trace`, `csv-quote-refused-as-ambiguous`, `founding-member-stayed-a-lost-disk`, `long-run-reports-no-disk`, `repair-copies-misplaced-entries`, `transfer-lane-has-no-checkpoint`; a packed standby that lacks its ledger; a shard's room for an order | Fixed |
| `returning-zone-deposed-healthy-leaders`, `one-partition-held-a-keys-other-connections`, the value limits of `one-key-fills-the-table-of-quoters`; the simulator's own `cured-link-keeps-its-backlog` and `simulator-reads-a-misplaced-segment` | Fixed |
| `clients-returned-to-a-gateway-that-was-behind` | Open by reading, and not staged here. That tree has a fix |
| `a-keys-crowd-slows-its-gateway` | Open, as a known issue. That tree allows only 256 streams for an account and key, which breaks documented use |
| `cancel-misses-a-relisted-pair`, `other-order-passes-as-a-repeat`, `rounded-order-passes-as-a-repeat`, `firms-level-stays-locked`, `fix-resend-gains-a-field-in-the-upgrade`, the three of FIX stores, the two of the order log, `restore-makes-trades-of-its-own`; the early timer and the quiet shard | Not here: they need its features |
| `timer-seemed-to-fire-on-a-live-connection` | A fault of a tester's check |
