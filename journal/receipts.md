# Receipts at the peak rate

Every request through FIX, HTTP or WebSocket is marked `once`, and its receipt must last a minute. At 120 bytes each, a 16 GiB machine
had room for 150,000 a second. The window counts only time in which a leader runs, so an outage's backlog came on top.

| Option | Verdict |
|---|---|
| No receipts for FIX and WebSocket, which have numbered sessions | No. A resend after a gateway's death comes on a new session, and `status` reads receipts |
| A shorter window | No. Programs rely on 60 seconds |
| One hash table for each stretch of time, dropped whole | No. A miss, which is the usual case, would probe every one |
| Fixed rows of four to seven words | About 53 bytes with the index, on paper, and more code than varints |
| Pending receipts stay in the table, and finished ones move to a packed file with an index that is never deleted from | **Chosen** for 0.3.0. Both have since given way to [flat receipts](flat-receipts.md) |

The log's old records keep their meaning, so nothing is gated: a new leader files what an old one left in the table. That table
keeps its largest size, which the limits do not count, so a venue that 0.2.0 once filled with receipts has up to 2 GB less to spare.

## Figures

One thread drove a leader, a follower and a shard in simulated time, with orders and cancels of 200,000 accounts. The host's load was
40 to 60, so only ratios mean anything, and each is one run. Times are the threads' own processor time, after the first minute.

| | Before | After |
|---|---|---|
| Refused of 32.8 million: 300,000 a second for 100 s and a 10 s backlog, with the limits of a 12 GiB heap | 15.1 million | 0 |
| Heap for two copies, 10.2 million requests | 1,930 MiB | 1,267 MiB |
| Leader; follower, for each request | 4,006; 2,683 ns | 3,374; 2,230 ns |

I expected the receipt to be most of what `once` costs, and it is not: a plain request took 738 ns in the same harness. `once` also makes an order
tracked, so it has a note in funds and in its shard. Prefetching the notes gave only 5%. Folding the pending receipt into the note is the next thing to try.

The first run on real processes still refused 13 million of 28 million requests as `at_capacity`. Filing took a fixed 512 receipts a turn, and an
overloaded leader's turns are long, so receipts could pile up in the table at their full size. The harness had run turns until nothing was left, and hid that.
A turn now files up to twice what was issued since the last. The same run then had no `at_capacity`, with 11 million accepted, which is too near the first run's
12 million to prove the cause: `ReceiptFilingTest` stages it. At a host load of 50
it answered only about 120,000 a second, and refused the rest as `overloaded`. So 300,000 a second through one door has room, and has not been seen.

## Written once

This is in commit `6e830f02`, and [was left out of the product](unreleased-work.md).

In 0.5.0 a receipt was put in a table, found again, finished, queued, packed into the file and removed. An order had a note in a second table besides.
Now an open order is its own receipt, and its note is found by its slot. Any other request is written to the file as it is accepted, and two bytes change when it finishes.
The marks of missed orders have a small index of their own, so an order makes one search in the large one and not two.

A page's date used to be set as its receipts were filed. It is now logged before the first write in each second, and again after a write if the second has changed meanwhile, since
a leader that was held up would otherwise drop a receipt early. A receipt that is still pending when its date has passed moves to the end of the file.
The old tables remain for replaying old logs, which name their slots, and are emptied when the rules of 0.6.0 begin.

By `time-machines`, in turns within one process on a crowded host, one run each, with 200,000 accounts. Labels were made cheaper to copy and check in the same step, which WebSocket's row is free of.

| Time, as a share of before | Leader, batches of 100; of 1,000 | Follower |
|---|---|---|
| FIX | 0.84; 0.81 | 0.86; 0.84 |
| WebSocket | 0.86; 0.87 | 0.89; 0.89 |

I had expected a half. [What else was tried](fast-text-apis.md#what-did-not-help) gained nothing.

## Shares

Counting each key's receipts exactly would cost a field in every row. The leader counts what it gave each key in the last 64 s, and a key may
hold eight times what is free. A fixed share would waste the room of a venue with one large client. The counts are logged in steps of 64, since a new leader that
started at zero let a flooder take [eight ninths of the rest again](bugs/new-leader-gives-a-flooding-key-more-receipts.md).

## Too old to judge

Without a receipt, funds cannot tell a first copy that was lost from one that it has forgotten.

| Option | Verdict |
|---|---|
| Answer `too_old` to every resend without a receipt | No. That is the usual case after a failover |
| Trust `valid_until` | No. A resend may renew it |
| A Bloom filter of forgotten ids | No. It fills for good |
| The highest forgotten id of each account, and an optional time of first sending | **Chosen.** The first is exact for rising ids with no change in the client. The second serves hashed ids, as in FIX |
