# The tests that changed for 0.7.0

A fault test may be replaced only by one as strict, and someone other than its author must check that. The authors and the reviewer were models.
[Unreleased work](unreleased-work.md) lists the features that were left out, whose tests went with them.

## Weaker than before

| Check | What it no longer sees | Why |
|---|---|---|
| `Statements`, in `sim --upgrade-from` only | A listed fill that lacks its uncross mark | Gateways of 0.6.0 cannot give it |
| The checker, in `sim --upgrade-from` only | A level that is left out where some lots fit, even after `finalize` | It is not told when the new rules begin |
| `BookBytesTest` | A shard's fixed overhead of 2 to 4 MiB | It is stricter on each order's bytes instead |

## Replaced

| Test | Change |
|---|---|
| The checker, for `bench` and `chaos` through a text API | It took a right `overtaken` [for a violation](bugs/bench-took-overtaken-for-a-violation.md). It now knows the mark on replaces and on orders that are sent again, and holds them to the rules for `once` too |
| `OldClusterTest`, `PredecessorsTest`, `WatchMarkTest`, three cases of `StandbyTest` | `PayoutTest`, `PayoutLogTest` and `RivalsTest` cover the [payout log](payout-log.md). A restore beside a promoted standby used to be declined; now it claims the witness, and that site must halt and pay nothing |
| `StandbyTest`, `RunbookTest`, `BucketArchiveTest`, `ReleasedFoldersTest` | Split into shorter classes, with the same cases |
| `SitesViewTest` | A standby is ready on the word of two members, where one was enough |
| `RivalsTest` | The rivals are restored from the first venue's logs at two moments, where they began from its first entry, and single members lose the witness too. The one with the later backup may be declined as contradicted, which the old story could not reach |
| `LineageTest`, `BadInputTest` | The venues share a witness. Each earlier one must halt and refuse a withdrawal as `superseded`, where it had to stay down. A page of a later history gets that refusal too, and not 410 |
| `StandbyFitnessTest` | A new standby must be known to the witness, where it was the archive. The member with too little memory is the last partition's, since the order log's hold no accounts |
| `AbsentPartitionReadTest` | Folded into `AbsentPartitionTest`. Behind the order log its cuts held nothing up, so they now cut the order log |
| `GrowthTest` | While a new partition is down after its fork, the old one must go on, where it had to refuse. One staging waits for its event, and no longer looks every millisecond |
| `FixAbsentPartitionTest` | A healthy account's cancel must now be answered during the outage |
| `RestoreTest` | Losing one partition's archive must lose nothing. The old assertions hold with the order log's archive cut too |
| `LinkFormatTest` | It pins the messages by link version and latest rules, since 0.7.0 adds some under the same link version |
| `OrderLogSeedsTest` | Its seeds run in `SeedsTest` |
| The planted bugs `read-trusts-a-restarted-twin`, `roll-call-*` and `pending-receipt-dropped` | Their code is gone, or was left out |
| `Statements` | An ended order's fate must have the reported label, unless the venue began on 0.6.0. Stop prices and the uncross mark are compared too |
| `LedgerCheck` | A frozen account's stop may be a taker, as its resting order may be a maker |
| The checker's `STALE_OR_LATE` | A quote that can have been late may have stood for the next one's lock |
| `BookBytesTest`, `CapacityTest` | An order counts as 412 bytes. The growth between two sizes is held to that with no allowance; the fixed allowance went from 2 to 4 MiB |
| `Evidence.mayBeStale` | It measured lateness in true time, and [failed a sound run](bugs/checker-misjudged-late-and-expired-requests.md) whose clocks had jumped. It now requires over a second from the stamp of the request's batch (`Lateness`) in every run, and in true time too where clocks are true |
| The checker, for two copies of a request under two listings | A rejection goes to the copy whose listing it names, and not to the older ([why](bugs/checker-rejected-the-wrong-listings-copy.md)) |
| `LedgerSearchTest` | Its made-up trades have the price 1, and not 0 |
| `QuotesTest` | A quote sent on hearing of a trip may be accepted, and must then end as `protection_tripped`. The rejection is still required, after a read of balances ([why](bugs/quote-is-accepted-after-its-pull-was-told.md)) |
| `QuoteRulesTest`, `QuotePromisesTest` | A level whose lock is short must keep the lots that fit, where it had to be left out |
| Two cases of `FixCopiesTest` | They had parts of a mass cancel refused by the key's rate, which one that takes an order now passes. They first use up the allowance for those that find none. Their checks are unchanged |
| `ResentTest`'s upgrade from 0.5 | Its order is placed after going back to the old rules, and not before, since the new rules put it in tables that the old ones lack |
| `SilenceCostTest`'s noisy leaders | They were staged only if the first zone lost the first election. The lead now goes elsewhere and back, and the staging is asserted. The checks are unchanged |

## The review

A model that wrote none of these changes read each against its earlier form. It ran only the tests that it added to.

| Test | Verdict |
|---|---|
| `SitesViewTest`, `Statements`, `QuotesTest`, `LineageTest`, `FixCopiesTest` | As strict, and each has a further check |
| `Evidence.mayBeStale` | Stricter than the form that let any `stale` pass when clocks had faults. It allows `stale`, and never requires it |
| `QuotePromisesTest`, `CapacityTest`, `StandbyFitnessTest`, `ResentTest`, `Complication` | As strict, by the rules that the manual now states |
| `AuditTest` | As strict. It waits until a twin is whole before it stops the other, which keeps the faults within the design |
| The split classes, `DegradationTest`, the checker's `Rules`, `UpgradeSteps`, `Auctioneer` | Their checks moved. None was found missing |
| `FailoverTest`'s crowd | Stricter: each client must hear of both its orders, in order. It turns the tail off, to reach the same streams |
| `PatienceTest` | Its class is gone, and `SilenceDetectorTest` has its cases |
| `RivalsTest` | **Was weaker:** the later backup could be declined as contradicted with no cause. It now needs an unrecorded withdrawal from an account that the other venue has paid from. None of 141 seeds reached that case |
| `BadInputTest` | **Was weaker:** nothing asked for a page of an earlier history any more. `EndedHistoryTest` now does |
| `OldClusterTest`, `PredecessorsTest`, `WatchMarkTest` | **Were weaker:** nothing showed that a key which may not open a restored venue leaves the old one paying. `PayoutTest` now does. Most other cases were about marks and notices, and of those that a venue keeps until `finalize`, only `WitnessUpgradeTest` is left |
| The checker's rules for `overflow`, buying by amount and levels that are cut down | They agree with the manual. The `detail` of an expiry is not judged there |
| `SilentLeaderTest`, `SilenceDetectorTest` | The first is stricter. The second follows the detector's shorter memory, and adds two cases |
| `UndoCheck` | It skips a process whose disk is of another release's loader, where it crashed. It still sees this release's own |

## The second review

Another model read the tests that the first had tightened, and the tests and checks that changed since. It ran only those of which the table says so.

| Test | Verdict |
|---|---|
| `Rivals`, `EndedHistoryTest`, `PayoutTest` | Stricter: each only gains a check, and that follows the manual |
| `SpreadHistoriesTest`, `Script` | New. Every written history must get the same counts from both forms. For doctored random ones only the number of violations is compared, not their names |
| `Reconciliation`, `Tally`, `BalanceRead` | As strict. Conservation and limits by value are judged once the shares are joined. An asset that was read just as it was certain is set aside, unless it is negative |
| The checker's mark of a text API | As strict. It excuses `not_received` only for requests that had no mark before, and so were excused already |
| A rejection under two listings, `RelistedCopyTest` | As strict. A copy that another listing reads still fails |
| The checker's rules for `oco`, trailing stops and icebergs | They agree with the manual, and [an independent book](outside-check.md#the-second-check-of-release-070) agrees with the venue. An iceberg's thousandth is of a replace's total, as the manual now says |
| `Statements` | As strict. An ended order's fate has conditions only if it never entered, as before |
| `FastPathTest`, `RevocationTest`, `Doctored`, `PacerTest`, `PathCostTest`, `SilenceCostTest`, `SilenceDetectorTest` | They follow the code, or gain cases. `FastPathTest` has 10 runs of up to 1,500 requests where it had 25 of up to 600 |
| `CrowdTest.afterALossNobodyDialsAgain…`, `SubscriptionIndexTest` | The first is new, and its second form pins both ends of the wait. The second keeps its checks on a live feed, and gains one for a catch-up feed |
| The planted bug `tail-outlives-its-partitions` | The same bug in the new code. It was run, and `TailTest` catches it |
| `CrowdTest.thousandsOfFollowers…`, for the known issue of one key's crowd | **Narrower:** it has binary clients, and counts packets in simulated time, where the deleted case timed 4,000 WebSockets. That case was run once more on `287435fb`, at a load of 130, and its bug did not show (4.6 ms, then 4.2) |
| `FixTermsTest`, `FixTradingTest` | Changed by this reviewer. They expected a Reject for `MaxFloor`, which icebergs now take, and `FixIcebergsTest` covers. Both still require one for `MinQty` |

## The third review

A third model read those that had no second reader, and every test or check that lost lines after `8230a2841`, with comments and renames set aside. It ran only what the table says.

| Test | Verdict |
|---|---|
| `FixTermsTest`, `FixTradingTest` | As strict for tags that are not taken. No test sends a bad `MaxFloor` over FIX. Seven were sent to real processes, and each was turned down with its reason |
| `LostShardTest.aRebuildDoesNotGoBackBehindAGapInTheFundsLog` | Stricter. It gains the case in which no member knows of the gap, and a smaller funds cache, so that the archive is really read |
| `QuoteSeedsTest`, `StopSeedsTest`, `TriggerSeedsTest`, `AuctionSeedsTest`, `TermsSeedsTest`; `Rivals`, `TwoSites` | As strict. `Seeds` and `Waits` have their seeds, limits and checks |
| `EndedHistoryTest`, `BrokerTest`, `ConsoleTroubleTest` | As strict. The first two share a fixture and a helper, and the last expects `degraded` where the page said `sick` |
| `MarketDataTest.recentTrades` | **Looser in one way:** it now waits out `not_ready` too, which is the new answer while the ledger cannot vouch for the trades. A new case requires that refusal, and the whole list afterwards |
| `ArchiveTurnsTest` | As strict. A claim is the opposite of a wait, with the same sequence, and two cases are new |
| `FixDrainTest`, `WrongElectionsTest`, `SilenceCostTest`, `PayoutLogTest`, `PacedIoTest`, `RetentionTest` | Stricter. Each keeps its cases and gains others |
| `CrowdTest.thousandsOfFollowers…` | Stricter. It repeats its cases at a WebSocket's cost for each copy. It still leaves out the web API's threads, so its author ran the deleted case again, at a load of 90: 3.9 ms before the 4,000 WebSockets, and 2.9 with them |
| `SiteEndingsTest` | Stricter. It gains a lease that must run out, which catches the planted bug `failed-detach-waives-the-lease`. That had been missed |
| `GatewayOrderTest`, and `bench`'s WebSockets | They follow the clients, which now list every gateway. A stream of `bench` waits up to 5 s longer for a gateway that its thread's other streams hear from. That changes the load of a crowd, and no check |
| `ReleaseLoader`, `FalseGapTest`, `ZoneBalanceTest`, `SnapshotScheduleTest`, the fixtures, the planted bugs | They follow renamed or moved code |
| `LedgerGapTest`, `AbandonedLogonTest` and `LostShardTest`, for four deleted cases of known issues | **The first is narrower:** it deposits where one case withdrew, and loses the file with no restore. The four cases were run again, and none showed its bug. The second misses [one more order of events](bugs/logon-in-an-outage-outranks-a-later-one.md) |
