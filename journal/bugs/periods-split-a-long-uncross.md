# Periods split a long uncross

**Found by** a model tester, once, at `b4da2586`. HTTP's `since` returned trades whose `time_us` was before it.

**Cause.** All of an uncross's trades have the time of its start, but its later pieces are ledger entries with later stamps. Searches selected by the entry.
`--from` and `--to` of `trades`, `statement`, `ledger` and `history` did too, so a day's file could hold trades of the day before.

**Fix.** A period selects each record by its own time. A piece can be any amount later, as when the shard was down, so a search no longer stops at the period's end.
An index file's first stamp is now the earliest time of its records, so later stretches are passed over by their headers. Older index files hold no uncross, and stay right.
A client's gap still goes by entries, as its cursor does.

**Cost.** A search with `--to` also reads the rest of that stretch and the ledger's unindexed end, each at most 32 MiB while the index keeps up. `ledger --to` reads to the ledger's end.
`statement --from` searches twice, since its opening balances may be completed by a later entry.

**Test.** `LedgerSearchTest`'s ledger now has late pieces. All six of its tests failed before the fix.
