# One cadence for batches, and no waits after it

## The problem

At 2 million a second on small machines, a result took 3.5 times the floor's median. Each of its eight hops waited for the pace of its link.
Those waits bought nothing after the first, since batches were sealed several times as often as any link was written.

## How it was counted

The simulator paces links with the product's own `Pacer`, and its work is nearly free. So it shows what hops, syncs and pacing cost by themselves, to the microsecond and on any host.
`ca2a6755` has the variants behind properties, and notes how long each link held its bytes. The layout is that of `init --rate 2000000`: four partitions, six gateways, six matching machines and 40 shards,
at 2 million a second. A hop takes 0.75 ms and a sync up to 0.7. *Light* and *busy* are the paces of a loop that is under 60% and over 85% busy.

| | Result p50, light; busy, ms | Packets a second, light; busy | Entries appended a second, light; busy |
|---|---|---|---|
| No pacing, which real machines cannot afford | 8.8 | 354,000 | 803,000 |
| As it was | 11.5; 13.2 | 116,000; 84,000 | 704,000; 531,000 |
| Slack alone: a link may make up for one unused gap | 11.4 | 116,000 | 691,000 |
| A cadence alone | 11.5 | 108,000 | 351,000 |
| Matching machines in couples, alone | 11.0 | 128,000 | 695,000 |
| Couples, and feedback every 2 ms | 10.9; 12.6 | 128,000; 91,000 | 703,000; 515,000 |
| All, with a cadence of 2.5 gaps | 10.4; 12.0 | 115,000; 83,000 | 355,000; 264,000 |
| The same without slack | 10.6 | 115,000 | 360,000 |
| The same with a cadence that does not stretch with the leader's links | ; 12.9 | ; 90,000 | ; 363,000 |
| All, with 2 gaps; with 3 (kept) | 10.6; 10.4 | 121,000; 111,000 | 432,000; 302,000 |

**Wrong guess:** that the cadence alone would save the later hops' waits. It moved them to the matching machines, of which four served every gateway and partition while two served none.
Each wrote to ten links, and held a result for 0.9 to 1.3 ms. In couples each writes to five, and holds it for 0.14 to 0.23.

With one partition at 300,000 a second, a cadence of 2.5 gaps took the median from 7.2 to 7.0 ms and halved the entries. With a single client at 10,000 a second, one of 3 adds 0.14 ms and saves 30% of the packets.
