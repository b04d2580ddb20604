# Named requests and flat receipts

## The problem

Every request through FIX, WebSocket or HTTP is marked `once`, and a FIX request has one or two texts besides. The thread that decides sets a partition's rate, and
such a request cost it 3.3 times a binary one through WebSocket, and about 6 times through FIX with text ids. The aim was under 2. **It is missed:** see the table.

Figures are from `time-machines` with 200,000 accounts, where the APIs take turns in one process. *Idle* is a 32-core Zen 3 that ran nothing else. *Crowded* is a host
with a load of 60 to 220, where a ratio is good to about 5%. The rig leaves out a FIX session's stored messages.

## The roofline

A named request must read one line of an index, and write a receipt of 32 to 56 bytes. An order also writes one line when it opens, and reads it when it ends. A FIX request
decodes and copies some 50 bytes more. Fetched ahead, that is three or four cache misses of about 15 ns, and an estimated 600 instructions: 130 ns, on top of a binary request's 400. So the floor is about 1.3.

## What was built

1. **A request holds its options itself.** Reading one used to make a string, two records and a block of fields, in each of nine processes. Its bytes on the wire and in a shard's slice are those of 0.6.0.
2. **An open order is its own receipt,** in one cache line that its slot leads to (`TrackedOrders`). It used to have a row in each of two hash tables.
3. **Any other receipt is written once,** as whole words in a ring (`ReceiptRing`), and a cancel's is marked when its shard answers. It used to be inserted, found, finished, queued, packed into varints and removed.
   The index has one cache line for a bucket. A table of 1,024 words spares most orders the second search, for the mark of a cancel that missed them.
4. **Shorter logs.** An origin is a difference from the one before, an order's usual end is one record, and a shard's log refers to a label that the request already has.

What 0.6.0 decided stays in its own tables (`legacy`) until its window has passed, so `upgrade finalize` converts nothing and stalls nobody. An order that is open then moves to the ring as it ends.
`ReceiptRulesTest` plays the same traffic under the old rules, the new, and a change at a random moment, and requires the same answers and fates.

## Figures

Nanoseconds a request, and as a multiple of the same build's binary request. Idle, one run each, in batches of 100; of 1,000. *After* has steps 1 to 3, and undo.

| | Leader before | After | Follower before | After |
|---|---|---|---|---|
| Binary | 410; 364 | 459; 407 | 315; 269 | 324; 273 |
| WebSocket | 1,322; 1,248 (3.2; 3.4) | 967; 902 (2.1; 2.2) | 848; 781 | 619; 565 |
| FIX, text of 21 characters | 2,292; 2,223 (5.6; 6.1) | 1,159; 1,089 (2.5; 2.7) | 1,473; 1,398 | 767; 698 |

These runs are over before any receipt lapses, so they have the cost of the index's growth, and not that of dropping pages.

Each step by itself, for FIX. Undo landed between the first two, and made every request about an eighth dearer.

| Crowded, one run each | Leader, as a multiple of that build's binary request | Bytes a request: funds log; shards' logs |
|---|---|---|
| Before | 5.6 to 7.1 | 91; 114 |
| Step 1 | 4.7 | The same |
| Steps 2 and 3, with the index's first way of splitting | 2.9 | 87; 114 |
| The split mended | 2.7 | The same |
| Step 4, in the funds log | No change | 79; 114 |
| Step 4, in the shards' logs; a full bucket's neighbour and a new page fetched ahead | Too noisy to tell | 79; 85 |

Bytes count because the peak through FIX is bound by the disk, which takes each byte of the funds log about six times. A snapshot takes 24 bytes for an open FIX order where it took 30,
and 48 for an ended one and its cancel, where it took 43 without the label.

## What failed

- **Splitting a segment of the index without moving entries.** Both halves inherited the marks that say "search on". Nothing lapses while the index grows, so after a few doublings most buckets had one, and a miss took 15% of the leader. A split now adds the displaced entries again.
- **Varints that do not branch on their length** (`31a7a6b4`). Hashed ids are eight bytes, and the profile gave their loops 8%. FIX gained nothing, and a binary request cost 3 to 6% more.

## Weighed, and not built

| Option | Why not |
|---|---|
| Count a cancel as applied once its shard has answered that far, and log only failures | It would save about 7% by the profile, or half of that with the queue that keeps the window exact for a shard that answers late. Cascades, splits and restores all bend the count of answered requests |
| Shards that do not track a named order | It would spare the shards a third, and the leader nothing. Drop copies and the other APIs would lose the label on each event |
| Rows by the order's slot, with no link | They would take 2 GiB at the limit of open orders, however few were tracked |
| The index in the snapshot | It looks random, and would make receipts half as large again there |

## Wrong guesses

- That the cost was the hash tables and the garbage. Those were two thirds of it. The rest is spread thinly: in the leader's profile for FIX, the ring's writes take 11%, its searches 5%, the longer codecs 10%, tracked orders 6%, fetching ahead 5% and fingerprints 2%.
- That the floor above could be had in this Java. Each access to a table resolves a chunk, checks a bound and tests for undo.
- That the compiler's budget for inlining was to blame, since some one-line getters are real calls on this path. [Four other settings](one-partition.md#bounds-and-what-failed) changed nothing.
