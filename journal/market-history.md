# Candles, tickers and pages of trades

**The problem.** A broker needs a chart. The list of trades came from each gateway's memory, reached back 256 trades, and lost a quiet pair's last price as soon as a neighbour on its shard was busy.
The target is a page, or all tickers, within 50 ms at the p99 with 100 million trades in the ledger, and no cost to orders.

**The roofline.** Such a ledger has 4.7 GB, and reading a trade from it takes about 100 ns. So 50 ms is half a million trades: anything larger must be summed up in advance.
A page of 1,000 rows is 7 to 30 KB, which is one read if the rows lie together, and 1,000 reads of the archive if they are fetched from the ledger.

| Option | Verdict |
|---|---|
| Each gateway follows the shards and keeps candles | Gateways differ after a start, and memory grows for ever |
| Candles in settlement's state | 400 pairs make 210 million minutes a year, in every snapshot. A reversal needs its minute's trades, which the state lacks |
| A summary for each stretch of the ledger, and nothing above | A stretch is ten seconds at the peak, so a page of days would open every file |
| Positions of trades, and read the ledger | One read for each trade of a thin pair |
| **A tree of files over the stretches, whose leaves hold the trades** | Taken. Nothing is added to any log or snapshot, and every file can be made again |

A part keeps a pair's series only while it has at most 1,024 rows. So files stay bounded, a thin pair's whole past is in a few large parts, and a busy pair's page is in a few small ones.
Files never change. A search goes down into a part that counted a reversed trade, and makes that one leaf's candles afresh.

## Figures

`MarketTimes` writes a ledger of 400 pairs, of which one has a quarter of the trades, with 100 reversals. It times settlement's worker, on pages of 1,000 rows, with the files in the page cache.
These are the thread's processor times in ms, p50 / p99, from one run each. The host had a load of 100 to 250 on 32 cores, so its wall times say nothing.

| | 100,000 trades in a day | 100 million in a day | 100 million in a year |
|---|---|---|---|
| All tickers | 1.7 / 3.1 | 2.5 / 4.3 | 7.3 / 11.1 |
| Trades | 0.2 / 1.2 | 0.3 / 3.8 | 0.4 / 5.1 |
| Candles, the slowest of four widths | 0.6 / 5.8 | 0.7 / 3.6 | 1.4 / 8.3 |
| The streams' candles of all pairs | 6.2 / 8.2 | 6.3 / 7.8 | 12.3 / 14.1 |
| The first question to a process | 81 | 370 | 68 |
| The index: ns a trade, and its share of the ledger's size | | 193; 13% | 268; 18% |

Two changes followed the first run on a year's ledger, and each acts on one row:

| Change | p50 / p99 before | After |
|---|---|---|
| A ticker adds up the unindexed trades directly, and makes no candle for each minute first | 31.9 / 40.2 | 7.3 / 11.1 |
| A leaf keeps candles if it has eight trades for each, however many. It had kept up to 1,024, however few the trades, which also made the index 27% of the ledger | 2.7 / 29.7 | 1.4 / 8.3 |

**Missed:** the first question after a pause reads up to 32 MiB of ledger, and in a new process with code that is not compiled yet. An archive in a bucket was not timed, and adds a round trip for each file that is opened.

**Not shown:** that reading leaves the orders' p99 alone. The one trial was small, on a host with a load near 90: 3,000 orders a second, alternately without and with 100 reads a second.
The p99 was 12.7 and 6.9 ms without them, and 20.9 and 23.1 ms with them. The reads themselves took 36 to 43 ms at the p99 over HTTP. Only a quiet host can say whether the readers merely competed for its cores.

## Through faults

Two readers asked both gateways for random pages while `bench` sent 6,000 requests a second for 200 s. Each twin of settlement was killed, then both with half of the index's files deleted, and a gateway, a shard's twin and a funds member.
All 5,543 answers agreed with `kestrel trades`, and had everything up to their `as_of`; of the tickers, a random seventh were compared. Six calls got a 503.

## What stays for now

A process of 0.6.0 stops at a message that it does not know. So until an upgrade is finalized, a plain `/v1/trades` still comes from the gateway's memory. That code can go once no upgrade rolls from 0.6.0.
