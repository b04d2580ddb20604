# A sweep in pieces traded after its makers' expiry, and the audit failed on a sound venue

Found by a model tester that had not written the code, starting from a caveat in the manual.

**How it showed.** A shard was paused just as it was given a sweep of 30,000 bids. The later pieces were dated seconds after the bids' expiry time.
With a fee change, a freeze and a halt meanwhile, `audit` reported 57,232 violations, and would have done so for good.

**Cause.** Each piece takes the stamp of a later batch, and only the first piece had expired orders cleared from its way. The audit took a trade's
stamp for that of its request, which is also wrong for every request that waits behind other work.

**Fix.** Under the rules of 0.5.0 a later piece ends the order if its own time has come, or at a maker whose time has. A `fok` that would need
such a maker in a later piece is not begun.

| Not chosen | Why |
|---|---|
| Removing expired makers between pieces | A removal takes the next `pair_seq`, so a pair's events would go out of order for every consumer and for released clients |
| Passing over them | The rest of the order could come to rest across them, and the walk past them has no bound |
| Never cutting a sweep that meets orders with expiry times | One client could again make an entry of 100,000 trades |

The ledger could not tell which trades were late: expiries and failing `fok` orders put work off too, and leave nothing in it. Now a shard marks
an entry that goes on with earlier input, and settlement marks all other entries as prompt. The audit holds prompt trades to everything that it did before.
A late one may have any terms since the shard's last prompt entry, but never older ones than the trade before it. Ledgers of earlier releases have no marks,
so only that order of terms is checked in them.

The checker ran a request at its first report. It now waits for a taker's last, and accepts an early end only in a later piece, at an order with an
expiry time, and not before that time. Two seeds showed false alarms in that: an order whose first piece met only its own account's orders seemed to have expired on arrival,
and after a jump of the clocks a `fok` rightly met an order whose expiry time only funds keeps.

**Tests.** `BoundedWorkTest` (the planted bug `later-piece-ignores-expiries`), `SettlementMachineTest`, `PlantedFaultTest`, and for the checker `SweepPiecesTest`.
Half of the simulator's runs cut requests after one or four orders.

**Cost.** A step of the rules. One byte in each ledger entry of trades. A giant order can end as `work_limit` where it used to trade on, and a giant `fok`
does so even if the expiry times are far off.
