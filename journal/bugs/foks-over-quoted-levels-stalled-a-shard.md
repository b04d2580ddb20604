# One key's foks over quoted levels stalled a shard

**Found by** a model tester that had not written the code, on real processes, with no fault.

**How it showed.** A book had 96,000 asks, all levels of quotes. One key sent 4,000 `fok` orders that looked at them all and failed. Another key's order on that shard waited 39 s.

**Cause.** Funds paces takers by a sample of its table of orders. A ladder has one row there, with no terms, so the sample left it out, and the book looked empty.

**Fix.** The sample also takes one level from each side of 512 ladders, which stands for that side's and for the ladders between. Whether the venue is deep enough for ordinary sweeps to be paced,
and what a read of open orders costs its key, now count a ladder as the 64 orders that it can be.
Pulling an account's ladders still counts one for each: there is at most one on a pair, and holding back a maker's mass cancel would cost more than it saves.

**Cost.** From 2,048 ladders on, the leader takes the sample five times a second while takers come. That was not timed.

**Test.** `QuotedDepthTest`.
