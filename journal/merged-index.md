# An index that is merged as it ages

**The problem.** The ledger's index had one file for each 32 MiB, and a shard's one for each segment. A search for a quiet account, a start, and the first look for reversals read them all.
At the peak a year is 450,000 of the ledger's files, or five hours in a bucket at 20 ms. A tester [showed it](bugs/quiet-accounts-fills-never-come.md) with 330.

## Options

The figures are arithmetic, for that year. Only the first and the last were built.

| Option | A quiet account's fills | Why not |
|---|---|---|
| Bounded pages alone | As many reads, in 18,000 pages | They come, but never in time. With 207 files it took ten pages |
| A link from each account's entry to its previous one | One read for each fill | Settlement's state and the ledger's format would change, and old ledgers would never gain it |
| A Bloom filter above each eight files | Logarithmic | Filters of different sizes cannot be merged, and give no sums for a statement |
| One sorted file of all positions, rewritten as it doubles | The fewest reads | Every level repeats every row, and a bucket deletes nothing: seven times the index |
| **Above each eight files, one that says which of them have a key** | At most seven roots of each of seven levels, and one file a level for each fill | |

A merged file has a row for each account and not for each posting, so the levels shrink once they have seen every account. The leaves stay, which lets 0.7.0 run on the folder with no step of the rules.

- **The first level reads the log again.** 0.7.0's leaves hash their keys differently in each file, so they cannot be merged. The upper levels are merges of sorted files, in fixed memory.
- **Orders and trades are ranges.** A row for each order at each level would have been larger than the log. An account's row has the least and greatest id, and a pair's the same of its trades' numbers.
- **The tree is the market index's tree.** That index needed every leaf's name in memory, and now reads its files' parts from the merged files.
- **A logarithm is not enough in a bucket.** Twenty roots at three requests each are over a second, and a hundred scattered fills over ten. So `Frontier` reads up to 32 files at once, and a search waits once for each level.
  In `OldLedgerTest`, a page of a hundred fills in as many leaves waits under 20 times.
- **A damaged merged file** is not repaired in place. The index steps back to that file's root, takes the smaller files as a start would, and merges them again.

## Times

Real processes, with segments of 1 KiB so that seconds stand for hours. The usual age is a quarter of an hour at the peak, counted in the ledger's index files. Each figure is in seconds, and is the median of three, or one run for the last four rows.
Other work kept the 32-core host's load near 80 for the bucket and 200 for the folder. A command's time is mostly its JVM's start, which `status` shows.

| | Bucket at 20 ms | | | Folder | |
|---|---|---|---|---|---|
| The ledger's index files | 14 | 176 | 1,738 | 14 | 280 |
| A quiet account's fills | 0.08 | 0.17 | 0.38 | 0.13 | 0.09 |
| A new account's | 0.09 | 0.07 | 0.13 | 0.06 | 0.04 |
| A busy account's | 0.07 | 0.20 | 0.32 | 0.08 | 0.04 |
| A quiet account's `/v1/history` | 0.06 | 0.16 | 0.38 | 0.05 | 0.05 |
| Its closed orders | 0.07 | 0.22 | Failed | 0.02 | 0.05 |
| A busy account's | 0.18 | 0.16 | 0.43 | 0.05 | 0.04 |
| A withdrawal, until it is in the feed | 0.09 | 0.08 | 0.15 | 0.19 | 0.12 |
| Candles, from the second age on with a reversal among them | 0.51 | 1.76 | Failed | 0.07 | 0.06 |
| `status` | 2.1 | 2.3 | 1.9 | 8.1 | 7.3 |
| `statement` of a busy account | 1.8 | 1.4 | 1.7 | 5.4 | 4.5 |
| `history` of one of its orders | 1.8 | 2.0 | 2.3 | 8.0 | 3.3 |
| `reverse` | 1.8 | 1.7 | 2.4 | 5.1 | 3.7 |
| `restart` of both settlement twins | 7.5 | 6.9 | 9.6 | 13.7 | 24.3 |
| The feed after that | 0.20 | 0.11 | 0.63 | 0.16 | 0.29 |
| A quiet account's fills after that | 0.29 | 0.30 | 5.55 | 0.07 | 0.47 |

The folder's run was stopped before its third age, since the host was needed. Two cells failed. Each cause was found by reading, and then shown and fixed in `OldLedgerTest`. **The table has not been run again since.**

- **Closed orders.** A long archive is not listed for each search, and its end is followed instead, one file at a time. Thousands had arrived since the listing. After a few, it is now listed anew.
- **Candles.** Around a reversed trade they come from eight files of each level, one after the other, which passed the gateway's 2 s. From a bucket they are now kept, so the repeated question is answered.

The 5.55 s after a restart are not explained. They fit one question that the gateway gave up after 5 s, and its retry.

## Cost

One merged file of the first level, from made-up logs of 2 million accounts with default segments. The processor times are from the same loaded host.

| Log | Accounts trade | Leaves | Their time | Merged file | Its time |
|---|---|---|---|---|---|
| 256 MiB of ledger, 6 million trades | By a power law | 80 MiB | 9.6 s | 34 MiB | 17 s |
| | Evenly | 58 MiB | 6.7 s | 73 MiB | 31 s |
| 128 MiB of a shard's log, 6 million requests | By a power law | 16 MiB | 1.4 s | 8 MiB | 2.6 s |
| | Evenly | 16 MiB | 1.4 s | 19 MiB | 4.9 s |

At 300,000 requests a second that is 3 to 6% of a core for a settlement twin, and 13 to 25% for all the shards together, on workers, or twice that if both twins make a file. A process that merges keeps 9 MiB for it.
Sorting by a packed rank, in place of comparing rows, took a third off these times. The ledger's merges first shared the worker that indexes its end, which at 2 million a second would have left more unindexed than market history reads.

## What still grows

- `history` of an order whose account's ids do not rise with time looks into every stretch in which that account was active.
- A process lists an archive's folder once when it first needs an old segment, which takes a bucket one request for each thousand.
- `operations` reads every operator's action, and a process keeps every reversal in memory.
- In an archive that 0.7.0 wrote, a start reads every leaf until they have been merged.
