# Settlement sees only trades

## The problem

Settlement took every request from every shard, about 26 bytes and 150 ns each, to keep a second copy of the locks. Its thread was
[95% busy at 3.3 million a second](bugs-machines.md), and 10 million would have been 260 MB/s into a machine that takes 200.

## Seeing less

| Option | Left for settlement, for each request | |
|---|---|---|
| Shards log lock totals by account and asset, every 5 ms; 100 ms; 1 s; 5 s | 0.58; 0.32; 0.15; 0.05 totals, and the trades | Counted on a real log of 200,000 a second, and not built. A retail order and its cancel are a third of a second apart, so short intervals net little. Each shard would pay a table lookup for each request, and locks that are seconds old check nothing |
| **Settlement keeps no locks** | 0.033 trades, in 1.4 bytes | Kept. A lock changes no balance's total, so P5 and the ledger never needed them |

The ledger's bytes are the same, so no rule had to change. An older snapshot adds its two parts as it loads, which gives the pages that a
replay reaches, since a lock never made a balance.

**What it costs.** Settlement no longer stops at once if funds locks more than is free, or lets locked money be withdrawn. It stops when a
total would go negative. The audit holds funds' locks to the books and its totals to settlement's, and took over the check of `pair_seq`.
That check was first just dropped, and a planted fault that removes one entry went unseen whenever the entry had no trade.

**Who finds the trades.** Decoding a stored entry takes 60 ns a request, on the loop of a shard that may be the venue's limit. So the shard notes
each trade as it matches, and its process keeps the latest thousand or two such entries. Only a settlement that is further behind
causes decoding. The audit replays settlement from whole entries, which checks both ways.

## Dividing what is left

The trial is `3aea057a`. One thread decodes, checks the numbers, writes the one ledger and sends each share its postings, by account. A run of
128 KiB could be published once all shares have applied it. It had no snapshots or failover. Milliseconds for 1.85 million trades of
`heavy-trading` over 2 million accounts, in three turns on an idle 32-core EPYC virtual machine:

| Shares | Threads | Processes, over loopback |
|---|---|---|
| None | 952, 779, 845 | |
| 1 | 519, 447, 497 | 646, 627, 610 |
| 2 | 467, 542, 517 | 671, 578, 528 |
| 4 | 597, 541, 583 | 567, 540, 562 |

Threads beat processes, which also send 120 bytes a trade and would need twins of their own. One more thread gives 1.7 times the speed.
Further ones give nothing, since ordering and writing the one ledger is then the limit.

Neither was kept. The undivided machine takes 2.2 million trades a second, which is the default traffic at about 70 million requests. The ledger's index
needs about a microsecond a trade on a thread of its own, by a profile, so it would fall behind first. And the machines on which a venue
grows that large have too few cores for another thread. If trades pass a million a second, divide the index first, and then take the balances to one more thread.

## Figures

Old is 0.3.0. **The machine alone**, on the same idle host and on logs that 0.3.0 wrote, by `verify/bench/time-settlement`'s method. All ledgers had one checksum.

| Logs | Old, ms | New, ms | Finding the trades, for a replay |
|---|---|---|---|
| Default: 11.1 million requests, 361,000 trades | 1,618, 1,742, 1,696 | 156, 155, 151 | 662, 650, 640 |
| `heavy-trading`: 3.7 million, 1.85 million | 1,474, 1,477, 1,518 | 816, 807, 788 | 631, 610, 587 |

**Whole clusters** on that host, with no polling. Old and new ran at the same time on 16 cores each at 600,000 a second and on 8 otherwise, and
swapped sides for the second run. Eight cores are too few, so latencies there say nothing. New was `1cc9ec76`, which has other changes too. Each cell has
one twin and then the other, which was held to two cores. Both were then paused while traffic went on, and the drain includes reconnecting. No run had a refusal or a violation.

| Load | | Cores | Disk, MB/s | Backlog | Drained, s | Seed |
|---|---|---|---|---|---|---|
| 600,000, 35 s | Old | 0.46, 0.40 | 3.1, 4.5 | 9 million | 3.4, 4.2 | 242010722 |
| | New | 0.25, 0.23 | 2.3, 2.3 | | 1.5, 1.6 | 274809194 |
| | Old | 0.44, 0.40 | 4.8, 3.1 | | | 644501225 |
| | New | 0.21, 0.18 | 2.3, 2.2 | | | 388148628 |
| 300,000, 45 s | Old | 0.33, 0.28 | 3.1, 2.6 | 6 million | 3.2, 4.6 | 190530951 |
| | New | 0.15, 0.13 | 0.5, 0.9 | | 1.0, 1.0 | 764735517 |
| | Old | 0.34, 0.30 | 3.3, 2.9 | 6 million | 4.1, 4.7 | 435559132 |
| | New | 0.16, 0.15 | 0.5, 1.4 | | 1.0, 1.3 | 818130104 |
| 200,000 of `heavy-trading`, 10 s | Old | 0.61, 0.41 | 9.6, 7.7 | 4.6 million trades | 12.2, 16.9 | 167016830 |
| | New | 0.50, 0.41 | 7.4, 9.1 | | 10.0, 7.8 | 696735449 |

Most of the disk's bytes are snapshots, and these windows hold only one or two of the new ones. Matching's processor time did not rise.

**One real process**, started empty on the stored logs of an idle cluster, on a host with a load of 22 to 61. Seconds from the last deposit until it was live.
The shards fill its windows during the deposits, which hides their decoding: all of it in the first row, and a quarter in the second.

| Logs | Old | New | On two cores: old; new |
|---|---|---|---|
| Default: 7.4 million requests | 4.2, 1.8, 2.0 | 0.18, 0.27, 0.35 | 3.1; 0.7 |
| 1.85 million trades | 2.8, 2.5, 3.3 | 1.5, 1.4, 1.7 | 3.8; 2.2 |

So a process carried 1.1 to 1.4 million trades a second, and 0.86 million on two shared cores. No cluster has been made to trade that fast.

**At 6 million requests a second**, on separate machines with ten partitions, a twin received 8 to 9 MB/s. Its loop and machine together took 31 to 47% of a core, and
the index 11 to 17%. It sent 33 to 44 MB/s, since each funds partition takes the whole ledger. That grows with trades times partitions, and is its next limit.

**Wrong guess.** A drain was expected to go as fast as the machine. Under live traffic it goes at 5 to 7 million requests, or half a million trades, a second.
The shards' processes serve one replay a turn and decode for each twin apart, which is the likely cause.
