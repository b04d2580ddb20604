# Controls that plain orders do not pay for

The problem: mass cancel, timers, expiry, text ids and deduplication all want state or bytes for each order, and nearly all
orders use none of them. The alternatives below were reasoned about, not built.

## Choices

| Question | Taken | Left |
|---|---|---|
| Where do options go on the wire? | Above the 32 bits of the pair's varint. A request with options spends three or four bytes more on that, and a plain one none. | A flags byte in every request, stored five times over. |
| Who finds a mass cancel's orders? | Funds, which sends one removal for each. It knows every order, so shards stay simple and the same removal serves timers and expiry. | Each shard, which needs an index by account or a scan of millions of orders. |
| How does funds find them? | A shared sweep of the table on first demand, then an index for that account alone, on the leader alone. | A linked list through every order: two more writes to other records on each add and remove, on all three members. |
| How is the limit on open orders checked? | 2,048 counters by hash of account give a bound. Only at the limit are the account's stakes summed. | A counter in the account's record, which an order does not otherwise touch. |
| Who expires an order? | The shard, by stamp, with funds' timer to wake it. | Funds alone. With several partitions, another's order could then trade with an expired one while its own partition has no leader. |
| Are renewals logged? | No. A new leader restarts every timer. | Logging them, which makes firing more punctual after a failover, but then a failover longer than the timeout cancels the orders of clients that never left. |

A mass cancel is atomic, and so bounded at 131,072 orders. Spreading it over batches would let a failover refuse a request that
had already cancelled something.

## Cost to plain orders

One thread ran a funds leader and 40 shards with no I/O: 10 million plain requests, 500,000 accounts and 200,000 resting orders.
The figures are thread CPU time for the tenth percentile of 10,000 batches, as the range over five alternating runs, on a
32-core virtual machine that was busy with other work. Differences under about 5% would not show.

| For each request | Before commit 725619f | With it |
|---|---|---|
| Funds leader, feedback included | 355 to 381 ns | 362 to 375 ns |
| Shard | 267 to 285 ns | 272 to 278 ns |
| Bytes in the funds and shard logs | 34.464 | 34.464 |

## Wrong guesses and bugs

- Deadlines first used the later of the wall clock and the last stamp. Stamps never go back, so one leader with a clock a month
  ahead would have made every `valid_until` stale, and every expiry immediate, for a month. It would also have emptied the
  window of `once` requests. Reading the simulator's clock faults showed this. Deadlines now use the wall clock, and the window
  counts the time for which leaders have run.
  An order that only funds could then expire was still matched until the leader's next turn, up to 20 ms late. Its removal now
  goes ahead of any later order. Across partitions that takes a second clock in every slice and a second heap in every shard,
  for a state that needs a wrong clock. A rejection was chosen over that, and over trading late.
- A client that resumed from a checkpoint with a repeat unanswered never became ready. It asked for the first's fate through a
  call that waits for readiness. The simulator found it in the first 100 seeds.
- The checker gave a refusal to the oldest unanswered copy of a `once` request. In seed 1000072, later copies were refused
  while the first was then accepted, and it accused a mass cancel of taking a later order. Answers do not say which copy they
  are for. Seed 693624764687 showed the same with a cancel that was answered between two copies. The first fix stopped judging
  such a request's order at all, which gave up too much: its place is now any between its first copy and its last.
- Labels made a page of 16,384 orders larger than a message may be. Pages now hold 4,096.

## On real processes

Eight clients on one thread sent the simulator's mix to a `small` cluster while a funds leader, a gateway and a matching process
were killed and a leader was paused for a second. There were seven runs of 0.6 to 2.6 million requests, with one or two
partitions, on a machine with several times more work than cores. The six that finished passed the checker and `Statements`, and
all seven passed `audit`.

Each client renewed a timer of 1.5 s. In two runs some fired during trading. The second of those timed the clients' thread, and
both firings followed stalls of 1.3 and 1.7 s in it. With the leader and a gateway killed just after the last renewal, timers
fired after 2.05 s in one run and 2.9 s in another.

Each run ended by leaving one order to each timer. The first run waited for ever for three of them and did not record why;
later runs showed that such orders are often filled first. In one later run a single order's end was not seen within 6 s, and
the run did not record whether it was still open. Four more runs, which recorded everything, accounted for all 32. The
simulator has since required timers that are set once, and left behind during faults, to clear their accounts.
