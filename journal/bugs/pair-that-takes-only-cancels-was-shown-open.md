# A pair that took only cancels was shown as open

Found by a model developer, in the fix for [overcharging pairs](overcharging-pair-survives-an-upgrade.md).

**How it showed.** `pair list`, the console and every API's listing called a pair open whose orders were all rejected as `pair_cancel_only`, because 0.2.0
had listed it with fees that overcharge. `pair state NAME open` said `done`, and changed nothing.

**Cause.** Funds holds such a pair back by its fees, and its stored state stays as the operator left it.

**Fix.** Gateways give clients and the console the listing as it trades, in which that pair is `cancel_only`. Opening it is declined, with the way out.
The stored state is untouched, so `pair fees` alone opens it again. Notices and market data about such a pair, as after `venue open`, say `cancel_only` too.

**Test.** `ListingRulesTest.aPairThatOverchargesIsShownAsCancelOnlyAndCannotBeOpenedUntilItsFeesAreRepaired` and `NoticeQueueTest`.

**Cost.** None known.
