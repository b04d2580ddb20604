# Price levels in pages

## Problem

A sketch with flat tables, a bitmap of price levels and one lookahead for all shards matched in half the time. Its parts had been measured only together.
It had no far prices, and the [book](order-book.md) must take any 63-bit price without a stall, at 72 bytes a level.

A profile of matching on `bench`'s default traffic gave 29% to waiting for the lookahead's loads, 13% to the AVL tree, 12% to rows by pair and 6% to decoding.

## Options

| Option | For | Against |
|---|---|---|
| One window of ticks for each side | The sketch's way | It has to move with the price, and moving copies levels. |
| Pages of 64 ticks for all levels | One kind of level | A lone far price costs a KiB, and old snapshots would have to be converted. |
| **Pages near the best price, and records for the rest, in one tree** | Nothing moves or is converted, and the worst case stays | Each access asks which kind a level is. |

A page starts only within 1,024 ticks of the best price, and only where it would span no record. A shard has at most 2,047. Orders name their level, so the state differs from before, and pages wait for the rules of 0.6.0. The output is the same.

## Figures

Matching's time for a request, as a share of the time without pages. The builds took turns in one JVM (`verify/bench/time-machines`, 200,000 accounts) on a host with a load of 50, and all gave the same digest. The other stages, whose code was the same, differed by up to 5%.

| Variant | Default, batches of 1,000 | Of 100 | Heavy trading | One pair |
|---|---|---|---|---|
| **Pages** | 0.94 | 0.94 | 0.84 | 0.99 |
| And the pages' own table in the staged lookahead | 0.95 | 0.94 | 0.82 | 1.02 |
| And each pair's rows loaded ahead | 0.91 | 0.94 | 0.79 | 1.05 |

The last two were not kept: they gain little more than the noise, and lose on one pair.

## Fewer look-ups

Each row adds to the one above. The figures are matching's time as a share of `40f18a20`'s, from `time-machines` on a very busy host, where the noise is about 0.1. So only the last row's gain is sure. The results' digest never changed.

| Variant | Default, batches of 1,000 | Of 100 | Quotes |
|---|---|---|---|
| An insert hashes its key once | 0.99 | 1.02 | |
| The page that was last found is tried first | 0.93 | 0.96 | |
| A level's row is found once for each order that joins or leaves | 1.00 | 1.02 | |
| No branch on the side, and a cancel takes its target's slot from the lookahead | 0.89 | 1.00 | 0.93 |
| A quote's new levels take over the orders of those that it ends | | | 0.72 |

## Wrong guess

The bitmap was expected to give much of the sketch's gain. It gives about half of the tree's share, and the aim of 330 ns on default traffic is missed.
What remains is cache misses on orders and their neighbours, and the reading of paged rows field by field. One lookahead across a process's shards would overlap more of those misses in small batches. It was not tried.
