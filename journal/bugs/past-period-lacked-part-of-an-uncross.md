# A past period lacked part of an uncross

**Found** by model testers, on real processes: first just after a restore, and then in plain use.

**How it showed.** During a long uncross, `statement`, `trades` and `ledger` with a past `--to` printed only the pieces so far, and exited with 0. One statement closed at 9,495,680 USD, and the next opened at 8,400,000.

**Cause.** A read ended at funds' last stamp. The later pieces come under later stamps, with the time of the uncross's start.

**Fix.** `Uncrosses` first asks each shard, until it has passed the period's end and is amid no uncross from before it. `history` waits too. The gateways' lists do not.

**Test.** `UncrossesTest`.

**Cost.** One more call for each shard. A read with `--to` fails while both twins of a shard are down.

**Not changed.** By reading, `orders --closed` and the gateways' lists take no end time, so none claims to be final. Each has all that any client has been told, and a feed's cursor goes on to the later pieces. Waiting would only refuse them during a long uncross.
