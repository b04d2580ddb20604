# Some reads still stop at a gap in the ledger

**Open.** Its case is `verify/known-issues/cases/slow/from-does-not-get-history-or-ledger-past-a-gap.py`.

**Found by** a model tester, on real processes, beside [the fix for searches after a gap](gap-in-the-ledger-stopped-every-later-search.md).

| Read | Fails when | Cause |
|---|---|---|
| `ledger --from` | A file of the ledger is lost for good | `LedgerCommand` reads from the start, to number the column `record` |
| `history --from` | The gap's index is lost too | `OrderHistory.find` searches the ledger without the period |
| `/v1/trades` | The same. It leaves out the trades from before the gateway followed the shard, as it does while the ledger is away | `LaneFollower` asks for all reversals since the start |

**No fix was tried.** It was found too late for a change that a tester could still try. The first needs another meaning for `record`. The second must still give an order's fills from outside the period, or say
that it has not. The third could ask only for reversals since its oldest trade.
