# A flat FIX session, and a shorter store

The target is a p99 of 10 ms at 300,000 requests a second through FIX alone, with text `ClOrdID`s. **It is still missed.** The rate is now answered, where it was not.
[Earlier attempts](fast-text-apis.md) tuned the old design. This one changed what a session keeps and what it stores, while [funds' side](flat-receipts.md) of a named request changed too.

## The problem

`bench` sent numbers as `ClOrdID`s, which flatters the venue. With text of 20 characters, on an idle host of 32 cores with 200,000 accounts, three runs answered 161,000 to 180,000 a second.
Each gateway spent 2 s of every 12 in young collections, of 70 ms each, and the disk took 480 to 560 MB a second.

## The floor

| For one request | Bytes | Time |
|---|---|---|
| Find 13 delimiters and add up 187 bytes, eight at a time | | About 100 ns, estimated |
| Hash one or two `ClOrdID`s with SHA-256 | | 75 ns each |
| Write a report of 296 bytes with eleven numbers | | About 200 ns, estimated |
| What a resend needs and nothing else gives: an id, a name or two, and a dozen small numbers | About 45 | |

So ten sessions' threads have time to spare. The scarce things are the gateway's pauses, the one thread that decides, and the disk.
At 100,000 a second the cluster wrote 1,650 bytes for each request. A byte of the funds log cost 6.3 of those: three logs, the zeros written ahead of them, the archive, and the snapshots that the log's length brings on.

## Each change

Times in nanoseconds are the best of 400 rounds of 5,000 messages in one warm thread, on a crowded host.

| Change | What it gained by itself |
|---|---|
| **Known shapes.** A connection keeps the sequences of tags that the validator has passed, as a tree. A later message of such a shape is parsed and validated in one pass | Framing, parsing and validating: 310 to 205 ns |
| A message is framed in place, with one checksum and one copy | Reading a stored report and rendering it: 480 to 435 ns. Storing one: 62 to 43 ns, and no allocation |
| **One flat row for an order,** from its sending to its end, and a second flat table for replaces' names. **No ticket** is kept while a usual request waits for funds | Measured only together. At 100,000 a second the gateways' collectors took 14 ms of 8 s, where they had taken 156 |
| **Short records.** A report is stored as its difference from a baseline, and stands for the change to its order's row | The funds log: 195 to 128 bytes a request. Random `ClOrdID`s share no start, and gain less |
| Funds frees a trimmed store 64 blocks at a time | Not timed. By reading, each of ten sessions made the deciding thread remove 10,000 rows in one step, every few seconds |
| `bench`'s sender makes no lambda for each field, and keeps its open requests together | Those were 12% and 10% of its threads in a profile. Not timed |

On the separate host, at 300,000 a second, for 15 s with 200,000 accounts:

| Commit | Runs | Answered a second | p50 / p99 | A gateway's young pauses | Disk, MB/s |
|---|---|---|---|---|---|
| Text ids, and no other change | 3 | 161,000 to 180,000 | 7 to 9 s / 10 to 13 s | 70 ms | 480 to 560 |
| The flat session, and funds' flat receipts | 1 | 245,000 | 1.3 / 3.6 s | 21 ms | 494 |
| The same with short records | 1 | All | 10 / 90 ms | 4.5 ms | 589 |
| A later commit, while other tenants kept the cores waiting for 15 s | 1 | 283,000 | 32 ms / 1.2 s | 8 ms | 492 |

## What was weighed

| Option | Why not |
|---|---|
| A second parser that reads a fixed set of tags straight into a request | It repeats every rule of `Terms`, and declines any engine that sends one more tag, such as `Parties`. Shapes take whatever the validator has passed. A trial of it took a third of the old time, with the terms, so it might save 100 ns more |
| A second renderer, written by hand for the usual report | About 200 ns more, of some 3,000 for a request, and two renderers to hold together. Resends must be exact, and one renderer of one stored form makes them so |
| Leave named orders untracked in the shards, and take labels from the session's rows | A drop copy would lose `ClOrdID` on fills beyond its table's limit and in a gap, and other APIs would lose the label. Shards have the time |
| Sent orders, names and ended orders all in one row | An ended order needs 16 bytes and a row has 152. Names have lives of their own |
| Each report as a difference from the one before | A few bytes less, but no record could be passed over unread, and a resend passes over most |
| Leave out the order's id, which its name gives | 8 bytes of a report's 48, for two more hashes |
| Compress each block | The store would have two sets of positions |

Short records are new kinds beside the old, and are written only under the rules of 0.7.0. So a store needs no conversion, and 0.6.0 can load every store until the upgrade is finalized.
A venue of 0.6.0 with FIX traffic was rolled forward, back and forward again, finalized, and rolled once more, with 35 reconnections and no violation.

A gap of 0.5 ms between a session's blocks, in place of 0.2, should halve the 20 bytes a request that blocks cost by themselves, by estimate. It has not been timed.

## Wrong guesses

- I expected the parser and the renderer to matter most, since they are what a FIX engine is thought to spend its time on. Warm, they were 0.8 µs of a request together. The objects that survived collections, and the stored bytes, were what held the rate down.
- I cached every enum's lower-case words by class. One enum asks for its own word while it is being made, so the gateway died at its first HTTP request. That was never on the main line.
- With `-XX:PerMethodTrapLimit=0`, which every process has, making a lambda that captures something is a native call: 39 ns against 8.

## What stood in the way

[The next attempt](fix-at-the-peak.md) measured these, and found others.

1. **The disk.** One device takes all processes' writes, and 590 MB a second is the most that it has been seen to take. Receipts keep funds' snapshots running at their full pace, and while nothing is trimmed every new segment is written twice.
   The kernel charged the archive's threads with five times the bytes that they copy. That may only be how it counts large pages, and is not explained.
2. **The deciding thread.** A follower's machine was 55% busy at this rate, so the leader has little to spare for a burst of 3,000, or for a host that takes cores away.
   In a profile at 150,000 a second on a crowded host, the leader's took 2.3 µs a request and a follower's 1.6. Of the leader's, deciding was 50%, feedback 34% and the session stores 9%, mostly in cache misses.
   That profile showed no cause for the last run above, so whether it was the host or a later change is not known.
3. **A gateway still allocates** about 850 bytes a request, nearly all of it dead within the turn: texts, order states and one ticket. Under a backlog its pauses were 4 to 8 ms.
