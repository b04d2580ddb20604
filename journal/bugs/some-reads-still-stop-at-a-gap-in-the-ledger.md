# Some reads still stopped at a gap in the ledger

**Found by** a model tester, on real processes, beside [the fix for searches after a gap](gap-in-the-ledger-stopped-every-later-search.md). All but the first need the gap's index to be lost too.

| Read | Cause | Fix |
|---|---|---|
| `ledger --from` failed | It read from the ledger's start, to number the column `record` | It searches the period, as `trades` does. `record` counts from the period's start |
| `history --from` failed | It searched the whole ledger for the order's trades, and for reversals | It searches from that time on, and then tries what precedes it. If that fails, it says that earlier trades may be missing. Reversals are sought from the order's first trade on |
| `/v1/trades` left out trades, with a 200 | The gateway dropped those that it could not check for reversals, also while the ledger was only away | The call now comes from [the market's index](../market-history.md), which names a gap. The gateway's own list serves only until an upgrade is finalized, and is refused as `not_ready` where it was cut short |
| A retired batch of transfers got no answer | The search for its retirements stopped at the gap | The page marks the gap and goes on. The partition that asks takes its own latest retirement after the last gap |

**Why the last is safe.** Only a partition's latest retirement of an id counts, and nothing in a gap is later than what follows it. Another partition's retirement proves nothing, so funds decides, and not the search.

**What stays.** With no retirement of its own after the gap, a partition cannot tell a batch that was paid in the gap from a new one that its filter of retired ids mistakes for old. That batch waits, and the leader's diagnostic log says why.
A refusal would invite the sender to use another id, and so to pay twice.

**Tests.** `LedgerGapTest`, `LedgerSearchTest.aBatchsRetirementsAreAllGivenOrElseThoseAfterTheGap`, `OldBatchTest.afterAGapInTheLedgerOnlyThisPartitionsOwnRetirementSettlesIt`
and `MarketDataTest.tradesThatOnlyTheLedgerCanVouchForAreRefusedAndNotLeftOut`.
