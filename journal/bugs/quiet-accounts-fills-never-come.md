# A quiet account's fills and closed orders never came

**Found by** a model tester, who aged a venue with small segments, and put its archive in a bucket whose requests take 20 ms.

**How it showed.** With about 330 index files, which is six hours at the peak, an account with one fill got 503 for ever. So did its closed orders, after ten minutes' worth of a shard's log.
`reverse` of the latest trade failed, and both twins said that their archive did not answer. After a rolling restart the post-trade feed stood for 13 to 23 s.

**Cause.** Each index had one file for each stretch of its log, and nothing above those. A search, a start and the first look for reversals each went through all of them, in one task.
A page of fills had no end but its limit, so the gateway gave up after 5 s, and the retry began from nothing. A task that took over 30 s passed for a hung archive.

**Fix.** Each eight index files have a merged file above them, and so on upwards. It is saved, so a start reads only the roots, and it lists the reversals. Every search goes in steps, and its page ends after a second with a place to go on from.
[The design](../merged-index.md) has the options, the times and the cost. Nothing waits for `finalize`: the leaves are unchanged, and 0.7.0 ignores the new files.

Bounding the pages alone made the scripts pass, and was not enough. The one fill then took ten pages of a second each, and a busy account's first page took 15 s, for the reversals.

The indexes were also written to a device on which archiving had paused. All of them now go through `Drafts`, which refuses to write below that mark and leaves no partial file.

**Tests.** `OldLedgerTest` and `OldRecordTest` count the files that each kind of search and a start open, at 7, 63 and 511 stretches. `OldVenueTest` deletes the leaves of a simulated venue's past, and requires that no restart, reversal or read misses them.
`LedgerSearchTest` holds the merged index to a plain reading of the ledger, also with damage, gaps, another history, and pages that end as early as they can.
The planted bugs are `index-never-merged` and `merged-orders-unused`.
