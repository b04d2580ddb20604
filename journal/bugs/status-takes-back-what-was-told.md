# `status` took back fills, and called a mass cancel done too soon

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With a shard's twins down, `status` gave less filled than the stream had reported, or `open` for an order that had been reported as done. It called a mass cancel
`done` while its order was still on the book, and the order then filled.

**Cause.** A fate skipped the barrier on a dead shard, on the thought that such a shard can add nothing. But it may have told gateways what funds has not heard. A mass cancel's receipt is finished when it is accepted.

**Fix.** `FateRead` passes the barrier for every fate that results could change, and for a mass cancel that sent removals. On a dead shard that still owes results it fails at once, as `results_pending`.
A repeat must get its first answer even then, so its question is marked, and gets the new state `accepted`, which has no figures.

**Not taken.** Answering `pending` for a dead shard: the client may already have had the `done`. Keeping a mass cancel's receipt open until its last removal is answered: a log record for each removal, and the barrier would still be needed.

**Cost.** `status` is not available for an account's requests on a shard that is down with requests unanswered, and that includes its old mass cancels. A client of 0.4.0 gets a repeat's answer there only when its call times out, without a fate.

**Tests.** `FateTest`.
