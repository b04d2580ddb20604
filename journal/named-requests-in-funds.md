# What a named request costs funds

## The problem

On machines of four cores, FIX cost the leader's deciding thread 2.9 to 3.4 µs a request, where 300,000 a second leave it 2.4 with slack. The [limit](fix-at-the-peak.md#where-the-time-goes) is 0.55.
Each request also put about 150 bytes in the funds log, where 50 would do, and a shared disk takes each of those about six times. **Both limits are still far off.**

## Where the time goes

Shares of the deciding thread, in %, by async-profiler in a cluster at 120,000 a second, on a crowded host. Both runs took about 3 µs a request. The second had smaller rounds, and 12% went to sleeping and waking.
A profile from the four-core machines had the same two cache misses, at 3.3 and 9.8.

| | Before | After the first two changes below |
|---|---|---|
| Decoding and screening | 8.5 | 9.2 |
| Fetching ahead | 12.6 | 14.6 |
| Deciding, and encoding for the shards | 39 | 31 |
| Of which: the next free row for a named order | 3.2 | Under 0.5 |
| Finishing a cancel's receipt | 10.6 | Under 2 |
| Ending orders | 10.2 | 9.3 |
| Session stores | 4.7 | 6.4 |

`time-machines` had hidden both cache misses, since its feedback comes at once and its caches stay warm. It now has session stores (`stored=74`) and cold caches (`evicted=2048`), but its feedback is still too early.

## Each change

Ratios to the build before all of them, with `API=fix:run=20:stored=74:uncommitted=8:sessions=12:evicted=2048`, in batches of 150. The host was crowded, and the same build differs from itself by about 3%.

| Each with those above it | Leader | Follower |
|---|---|---|
| **The list of new orders' rows was never emptied.** It filled once, and every fetch then loaded the same 512 stale rows, and none of its own. Without `evicted`, in batches of 50 and 500 | 0.97 to 0.98 | 0.94 to 0.95 |
| A pending receipt, a named order's row and link, and a store's blocks are fetched ahead. Free rows form a list, which cannot be, so a stack of hints shadows it | 0.97 to 1.01 | 0.92 to 0.97 |
| A group is decoded, screened, decided and encoded in four loops, and its pairs are fetched ahead | 0.96 | 0.95 |
| Loads that depend on no others start together | 0.95 to 0.96 | 0.96 |
| A receipt is undone by writing zeros, so nothing is copied. One wait for memory serves a store's append and its seal | 0.93 | 0.92 |
| [Short names](#bytes-in-the-log), with 2 million accounts | 0.98 | 0.93 |

Lapsing receipts were 4.5% of the leader. Their page and their accounts' rows are now fetched ahead, which was not timed.

On the four-core machines the deciding thread took 3.4 µs at 215,000 a second before the first two rows, 2.5 at 245,000 after them, and 2.3 at 300,000 with all but the short names. Those were single runs, and the gateways changed in between, so the gain's size is uncertain.
Three pairs of clusters, with only these changes between them, gave no figure: the host was so crowded that none held its rate.

Binary traffic gains from the first row: the leader takes 0.88 to 0.98 in batches of 20, and 0.83 to 1.02 in batches of 300, over three runs. Under `heavy-trading` it takes 1.00, and 0.95 through WebSocket. The followers take about 0.92.

## Bytes in the log

Under the rules of 0.8, a slice holds a request that is only named in a short form (`ShortNames`). Its flags lie within the pair's three bytes, where they took five to seven, and each name leaves out what it shares with the slice's latest label.
The same 1.3 million FIX requests of `bench` made a funds log of **163 MB, and not 190**, and both runs passed every check. Ids that share nothing, such as UUIDs, gain only the three to five bytes of the flags.

It costs the leader about 2%, and a shard 7 to 9% of its matching, since that can no longer copy the request into its own log. That log keeps the long form, which gateways copy to clients of every release.
Nothing else in the log is as cheap to take. In a store, a report is 39 bytes, restated rows and names 9, and the notes of a sent order and its row 10. zstd takes only 30% off it.

## Weighed, and not built

| Option | Why not |
|---|---|
| Snapshots that share the receipts' unchanged pages | Receipts are 80% of a snapshot: 115 of 142 MB for 3.7 million. But they last a minute, and at the peak one snapshot takes about 25 s, so by count the next would still be 45% of its size. A snapshot would become several files, for backups, standbys, repairs and the audit too |
| A codec of its own for those pages | A receipt compresses to 31 bytes. Hashed ids, fingerprints and accounts are about 22 of them, and packing its fields one by one came to 34 by count |
| A faster level of zstd, which is half of a snapshot's processor time | Level -7 takes 52% of the time for 13% more bytes, and -20 takes 28% for 20% more. The disk is the scarcer |
| An order's receipt in the ring from its start, with no row of its own | About 7% by the profile, and a new layout. Orders that outlive their page's date would be written twice |
| Always fetching the stakes | Timed: 1.00 against 0.96, also with cold caches |
| A follower that fetches a pending receipt ahead | 2 to 7% of it. The log names the receipt by its distance from an end that moves meanwhile, so it needs a new record |

## Wrong guesses

- That named requests lacked a straight path. They have taken `FastPath` since 0.7.0.
- That the receipts' index stalls as it doubles. Over 21 million requests, a batch of 300 took 0.55 ms of processor time at the median and 1.0 at the p99, in every phase. A few of 6 ms, around the sixth million, were not explained.
- That emptying the caches between batches would make the rig as dear as a cluster. It changed little: on a crowded host the thread is bound by instructions.

## What stands in the way

- **No step has more than 4% of the thread.** Receipts and tracked orders are about 25% in all, the codecs 12%, the stores 9%, and the rest is what a binary request costs too. The JVM's usual trap limits gave about 12%, as [before](warm-up.md), and cost failovers.
- Java has no instruction to prefetch, so fetching ahead means waiting, for about a tenth of the time.
- A second's receipts lapse together. That is 30 to 40 ms of work, which the leader spreads over its next rounds.
- The leader's loop was left as it was. Reading the shards' results is 15% of it, and its sockets about a third.
