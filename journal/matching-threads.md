# Threads and costs after funds

## The problem

A host should carry 3 million requests a second, and the same traffic should cost much less processor time. A matching process
had one thread for about 27 twins. At 600,000 a second it spent 41% on the awaited twins, 27% on the standbys and 16% on serving.
Settlement's one thread spent two thirds on its machine, and the rest on 41 streams.

## How far the figures can be trusted

The host was a 32-core virtual machine with a load of 25 to 200 from other work. One build used from 5.7 to 8.7 cores for about the
same traffic, and could not hold 600,000 a second. So **no change here was timed on a whole cluster.** Shares come from profiles.
Times for the machine come from replaying the same slices through several builds in one JVM, in turns of 20,000 requests, by the
thread's processor time. Two copies of one build then differ by up to 3%. All builds wrote the same bytes.

## Standbys on a second thread

| Option | |
|---|---|
| Whole twins on each of several loops | Not built. Links, logs and snapshots belong to one thread, and gateways would need a link to each loop |
| A partner that appends to the log itself | Not built. The log's cache is read by the loop in every turn |
| **Copy the input into a `WorkBatch`, apply it anywhere, append on the loop** | Kept. Two copies, of 13 and 22 bytes a request. One path, with or without a partner |
| Awaited shards side by side | Not built. By estimate, each of three processes needs 0.4 ms for its third of a burst, which funds takes longer to decide |

One task carries the pieces of all standbys, up to 128 KiB, so there is one hand-over for each delivery. Less than 1 KiB is applied
on the loop. The partner sleeps between tasks. A process with fewer than four twins has none, unless one is settlement, and nor has a host
with fewer than six cores. The standbys' share of the loop fell from 27% to 6%. The partner spends an eighth to a quarter of its own time on
sleeping and waking, so this buys capacity and a shorter wait for a burst, and saves no processor time.

## The book

Nanoseconds a request, before and after, with 40 shards and batches of 200. Compare only within a row.

| Change | Plain orders | Orders marked `once` |
|---|---|---|
| The tree of levels without recursion, choosing a child by a shift | 615, 614 | |
| That, with the faster codecs of the same day | 886, 837 | 1,560, 1,465 |
| Fetching the notes, and the best opposite level | 837, 822 | 1,465, 1,305 |
| Copying a plain request's bytes into the results | 822, 799 | 1,305, 1,308 |
| Dropped: three rounds of fetching in place of four (`3299e9e6`) | 549, 560 | |
| All that was kept, with those codecs | 604, 549 | 1,560, 1,308 |

On `heavy-trading` in batches of 1,000, the tree alone gave 588, 556, and everything 594, 503. That is still three to five times a bare book.

**Wrong guess.** The tree's 16% looked like mispredicted branches, and is mostly cache misses on its nodes. A third of the time is the
lookahead waiting for memory: an entry holds about five requests, and needs four rounds of loads that depend on each other. A bare book with one
pair in the cache pays none of that. Not tried: one lookahead across shards or across a standby's entries, and walking a group's trees in step.

## Turns and packets

At 30,000 a second a cluster already used a third to two thirds of the time that it did at 550,000. Most of that goes with each batch and packet, whatever
it holds: a wake, a read and two or three sends in each process. So the spacing of batches matters more than anything here.

- **Streams are stepped when they have news**, and all of them every 10 ms. A subscription is passed over while its gate is shut.
- **A busy client gathers** for up to 150 µs, from 90,000 requests a second (`RequestBatcher`). At 200,000 a second, in simulated time, a message
  holds about 30 requests in place of one. A gap of 40 µs had [saved nothing](bursts.md#what-did-not-help). The default traffic has 75,000
  a second on each connection, and is not held.
- **The health tick** took up to 0.4 ms of each loop twenty times a second. About half was in streams, which are now loops.
- **One read buffer for each loop**, and a small cache of write buffers. Netty's pool was 6 to 9% of some loops in the profiles, but a message over
  loopback cost 9.6 µs before and 9.4 after. It was kept because the pool also mapped and freed its 1 MiB chunks over and over under load.
- **A gateway compares an account with up to 16 slices at once.** With 2, 5 and 10 slices a lookup took 35, 46 and 46 ns, and takes 33, 36 and 33.

Not built: leaving out events for accounts that a gateway does not serve. Requests are written as
differences, so someone must decode them all, and that would be the shard, once for each gateway.

## Doors

Percent of a core in the doors' own threads, in the last release and now. Both ran at once, and only the new one under a profiler.

| | Requests a second | Before | After |
|---|---|---|---|
| FIX | 30,000 | 70 | 84 |
| WebSocket | 30,000 | 52 | 47 |
| HTTP, limited by its connections | 15,000 | 160 | 150 |

FIX now puts a new order on its tape before it sends it, which may explain its rise. Its profile is flat: a quarter system calls, a sixth
rendering, a fifth parsing and checking, and a fifth reports. The doors' own code was not changed. What they cost further in was:
shards fetch their orders' notes ahead, and no process allocates options for a request that is only marked `once`.
