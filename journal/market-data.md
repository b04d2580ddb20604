# Market data

**The problem.** A shard's log says that an order was cancelled, but not at what price, and a plain order may gain no bytes.
So a reader needs every resting order before it can keep a book. Where does it get them without stopping matching?

| Option | Why not, or why |
|---|---|
| One query for the whole book | A 3-million-order shard would stop for as long as it takes to walk them. |
| The shard's snapshot file | Up to two minutes old, needs a scratch file on a gateway that has no disk, and ties the reader to the shard's memory layout. |
| Level changes in the log | Costs every order bytes, whether or not anybody subscribes. |
| **Pages of slots, each merged at its own log position** | The shard's longest stop is one page of 2,048 slots. |

Pages work because an order that only fills keeps its slot, and any other change gives a `resting` or `done` with absolute
values. The same argument lets the reader start from *before* the first page, which is how a first question finds trades.

**Numbers.** Counting updates on each gateway would give each its own numbers. `pair_seq` is already agreed, and an entry of
the log is the same on both twins, so an update is an entry's part for a pair, from one `pair_seq` to another.

**A wrong guess.** The first test's subscriber read only between bursts, and got a second depth. That was the slow-subscriber
rule working: one request at a time makes one entry each, and the queue's 8,192 was passed. It now reads as it goes.
