# What makes the book faster, and what does not

## The problem

Matching took about 470 ns a request where a sketch took 274, and bursts lose their tail only under 330. [Pages of levels](level-pages.md) had gained 6%. A sweep took over 0.5 µs a trade, and a crash's wave has 125,000.

## Where the time goes

Single-stepping one batch counted about 2,800 instructions a request: 450 to decode it, 600 to fetch ahead, 300 to write its results, and the rest in the rules and the book. A tight design would need some 600, by estimate.
So the plan was the sketch's: a straight path for plain orders and cancels, and codecs without branches.

## Options

`3646db75` (branch `measure/book-variants`) switches between all of them. They took turns in one JVM on an idle EPYC, with 300,000 accounts, and all wrote the same bytes. Figures are ns a request of the default traffic,
as medians of three runs, which differed by up to 4%. That host is faster than the one that gave 470.

| | Batches of 1,000 | Of 100 |
|---|---|---|
| Before (`a553feb1`) | 306 | 363 |
| **Tables outside the heap, an order read once, and queues without branches** | 267 | 323 |
| That, and a straight path | 268 | 320 |
| And varints written without branches | 265 | 322 |
| And requests read without branches | 279 | 337 |
| And both by `Long.compress` and `expand` | 269 | 334 |
| The second row, with each step of the lookahead in a loop of its own | 270 | 323 |
| And each pair's terms and counters fetched ahead | 269 | 319 |
| All but the last | 271 | 328 |

**Only the second row was kept,** at 0.87 and 0.89 of the time. On the slower host that would be about 410 ns, so **the aim of 330 is missed.** Checked row handles and public order ids were added after these runs.
With them, 2 million accounts and the queues as before, an idle host took 480 ns, against 475 for 0.5.0. With everything and 200,000 accounts, a crowded one took 0.84, 0.82 and 0.83 of the first row's time.

The kept row's parts were timed apart only on a crowded host, by replaying the same slices through several builds. A ratio there is good to 5 or 10%. Each is the share of the first build's time, with the rows above it:

| | Default, batches of 1,000 | A crash's wave |
|---|---|---|
| With stops, firms and fee classes | 1.02 | 0.93 |
| `RestingOrder` reads a maker once, settlement's copy of a trade is not encoded again, and all of a sweep is fetched ahead | 0.97 | 0.84 |
| [Tables outside the heap](flat-tables.md) | 0.97 | 0.70 |
| Queues without branches | 0.88 | 0.69 |

A sweep's fetch had covered 32 levels, twice. Most pairs' bids in a crash are ten to a level, so the rest of a sweep waited for each maker in turn.

Fetching a quote's neighbours ahead (`d9c13da4`, branch `measure/ladder-prefetch`) took 0.95, 0.94 and 0.87 of the time of `--workload quotes` there. That is too little of a quote's whole cost for one more class.

## Wrong guesses

- **That instructions are the limit.** The straight path and the codecs take several hundred out of each request, and gained nothing. So each rule stays written once.
- **That the misses only need to overlap better.** Shorter loops gained nothing, and without any fetch of levels and neighbours matching took only 8% longer. Batches of 100 take a fifth longer than batches of 1,000, which bounds what one lookahead across shards could give. It was not built.

What is left is probably the number of cache lines: a bucket, a row that straddles two, two neighbours, a level, its page, and about eight for the pair. The sketch touches about half as many. That was not tested, since the processor's
counters were not available. Sparing three of the pair's lines, by sharing its protection with other pairs, gained nothing, which speaks against it. Far fewer lines need another layout: rows of 64 bytes that hold their price, and one row for all of a pair.

## Settlement

Offered more heavy trading than it could take, an idle host's decider was 99% busy and settlement's machine 28%. So settlement does not limit trades, and was not changed.
