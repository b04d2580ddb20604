# The tests that changed for 0.8.0

A fault test may be replaced only by one as strict, and someone other than its author must check that. The authors and the reader were models.
The reader wrote none of these changes. It read every test, check, model and planted bug that lost lines between `270ab9f1d` and `effd715c5`, and the checks that gained an exception. It ran nothing.

## Weaker than before

| Test | Why it changed | Verdict |
|---|---|---|
| `Evidence.mayBeStale`, after a timer has fired | An order in flight [must now end as `stale`](bugs/order-outlives-an-absent-partitions-timer.md), which the new `AbsenceWatch` requires | **Wider than the rule.** After one firing it takes the order log's word for that account until the run ends, also for a whole slice that is marked late |
| `Evidence.mayBeStale`, after a halt, freeze or revocation | Those now [work without partition 0](stopping-without-partition-0.md), whose orders then end as `stale` | **Wider than the rule.** One such action excuses every later request that the order log singles out, from any partition, and long after the action has ended |
| `AbsentTimersTest.anOrderInFlight…`, which is new | A member that has just started may refuse the unguarded account's order | **Weaker than its first form** for killed members: nothing then shows that this account can trade |
| `Rivals` | It gains lost records, failed rows and booking by hand, and keeps every check | Stricter checks, but **a thinner race:** in half the seeds the first venue loses its witness just as the others claim it, and `RivalsTest` still runs four |
| `InputFilesTest.aReplaceHasItsTypeAndTif` | A replace may now repeat its order's terms | The rule rightly changed, but **it no longer shows** that `ioc` and `fok` survive the reading of the file |
| The planted bug `order-passes-a-stopgap`, which was new | `shards-miss-a-stopgap` took its place when the shards began to hear of such a halt | **Another bug.** The old one's line remains, and no planted bug now shows that it is tested |
| `ExpirySeedsTest`, which is new | Its traffic gained rare takers, to catch planted bugs | More kinds of request, but **its seed 2 had failed** on a wrong `stale`, and is now another run. The order log has since been changed to mark a halted pair, and not the whole account. No test pins that |

`AbsentTimersTest` and `InputFilesTest` have since been restored as the reader advised. The other five stand.

Two changes came later. `Statements` lets a request's first ending on a later listing replace a rejection as `pair_relisted`. A second model reader proposed that form, and found that it follows [a promise that the product now breaks](bugs/order-on-a-new-tick-was-rejected-for-good.md), so it had to go with that bug, and it has gone.
`PayoutLogTest.custodyPaysNothingThatIsBookedByHand…` raced the restored venue's reading of its witness. That venue is now down while the other pays, and its witness is lost before it returns. It keeps every check, and has had no second reader.

## Changed with the rules, or as strict

| Test | Why it changed | Verdict |
|---|---|---|
| The checker's `PairRequests` | It [judged a replace by a later order](bugs/checker-judged-a-replace-by-a-later-order.md) | The check was wrong. It now leaves that one rejection unjudged, and `PromisesTest` shows both sides |
| The checker's `Book`, `Rules` and `TradeRules`; `ReferenceShard` | New rules for a `fok` stop that can expire, a triggered `oco`, and the breaker's window in a relisting | They agree with the manual. Stricter: a fill's time is held to both orders' expiry times, and a stop's entry to its own |
| `RemovalTest`, `FixTermsTest` | A replace may repeat its order's terms | Rightly changed. Other terms are still turned down. The self-trade choice is left to the second |
| `OnceTest`, `FixNamesTest` | Terms off an old grid get no final rejection | Rightly changed. The second still has a replace that the gateway turns down |
| `EndToEndTest`, `OperatorTest`, `DiskUseTest` | Each expected a bug: a stop's hidden columns, a booking with no mark, and unrationed refusals on a shared disk | Rightly changed, and as exact |
| `ArchivingTest` | It expected a twin to be verified [beside old damage](bugs/start-trusted-an-earlier-run.md) | Its assertions stay, at the end of the first pass. A new case requires the repair first, unless the twins share their archive |
| `FixCopiesTest.aResentMassCancel…` | It failed before its fault: the order came too soon for a block of its own, and waited for a reply that the test cuts off | As strict. The added millisecond only stages the case, the staging is asserted, and the session's store has not changed |
| `PayoutFilesTest`, `FakeWitness`, `PayoutLogTest`, `Payer` | An errand ends at a move, and a witness can be taken up at a new address | Stricter. The same records are read, in two errands |
| `LedgerSearchTest`, `MarketSearchTest`, `OrderIndexTest`, `OrderEventsTest` | The index is merged, and a page may end early | As strict. The pages together must give the same answer |
| `FakeVenue`, `ConsoleTroubleTest`, `LinkFormatTest` | They compare a stop's conditions, measure every table, and roll from the previous rules | Stricter |
| `Run`, `TwoSites`, `TimerDrill`, `SiteClient`, `ControlMix`, `Scenario` | They gain shared expiry times, an absent partition, and a check that logs are trimmed | Stricter. Shared expiry times are a feature of their own, outside `--everything` |
| `LastingStandbyTest`, which is new | It passed without its fix | Stricter. The backlog now waits until the members know of the short disk |
| The new planted bugs `expired-stop-is-triggered`, `fok-stop-outlasts-its-expiry` and `order-outlives-an-absent-timer` | They name direct tests | The first two are unchanged, and the last is narrower. They no longer show that random runs catch them |
| `payouts.pml` | The witness can lose records | Stricter. Its earlier searches stay, and filling a hole must give a counterexample |
| The planted bugs `cascade-passes-the-breaker`, `pause-needs-partition-zero`, `payout-confirmed-before-it-is-recorded`, `sweep-waits-for-its-partition`, `trim-too-early`, `timer-confirmed-before-it-is-ordered` | Their lines were rewritten | The same bugs, for the same tests. The last now covers every call of a timer |
| Two cases of known issues: a logon in an outage, and a move to a spare | Their bugs are fixed | `AbandonedLogonTest` has the first's order of events, in simulated time. `ShardRebuildTest` has the second on real processes |
| `FullBudgetTest`, `MarketFeedHistoryTest`, `BucketTest`, `BoundedWorkTest`, `PayoutTest`, `OperatorCommandsTest`, `ClusterFolderTest`, `MarkKeeperTest`, `next-release.edit` | Shared fixtures, new cases and new version numbers | As strict. No check was found missing |

## The testers' scripts

Three scripts that first showed a bug were adapted before they were run again.

| Script | Why it changed | Verdict |
|---|---|---|
| [Quotes outlive a forced promotion](bugs/quotes-outlived-a-forced-promotion.md) | The venue may now stay halted until the partition is back | As strict. It waits the whole 10 s, and the quote still must not trade |
| [`restore` says that kept trades are left out](bugs/restore-says-that-kept-trades-are-left-out.md) | The message now names the time up to which they are kept | As strict, against that time |
| A copy of the default witness passes for it | A busy disk did not give the inode number back | As strict. It empties the folder, which keeps the number for certain |

## The changes from `e0108ddf4` to `3adc97977`

A model that wrote none of them read every test, check and planted bug that lost or changed lines, and the new tests. It ran nothing. It found no wrong answer of the product that a change excuses.

### Weaker than they should be

**The simulator's `AbsenceWatch`** failed in seeds 1000178 and 1000218, in a cut that still lets the partition hear the order log. It now ignores what the trader sends in such a cut after it has heard the `disconnect`.

- The old check was wrong. Once the client hears that its session is fenced, it keeps new orders until its timer runs again (`Attachment.passFence`). They then rest rightly.
- The exception is too wide. The `disconnect` comes from a shard, and the fence from funds. An order that leaves between the two is in flight, and funds may accept it. [It must end as `stale`](../docs/partitions.md#while-a-partition-is-away), and the watch no longer judges it. Nor would it see funds accept an order behind the fence. Half the drills use this cut, and `AbsentTimersTest` has no case of it.
- To mend it, keep the ids that are sent after the `disconnect` in a second set. When a request of either set is heard as accepted before the partition is back, watch it, and let no resend in the absence clear it. An order that waits in the client is not accepted by then. If the two seeds still fail, the product is at fault.

**The checker's `QuoteRules.judgeLock`** [now lets a late quote count on a ladder that a timer has taken](bugs/checker-wanted-a-late-quote-to-lock-again.md).

- The old check was wrong. Funds rightly locked only the increase over the ladder that it knew, and the shard placed nothing. The upper bound and the sums of money are judged as before.
- The exception reaches one quote too far. It is written into `lastNeed`, and a quote that is `STALE_OR_LATE` passes that on. So the next quote may lock too little although it is applied. Funds has fired the timer itself by then, and must lock in full. The new test has no such case.
- To mend it, use the greater of `lastNeed` and `needAtTimer` only to work out `least`, and only for those two outcomes. After `STALE_OR_LATE`, lower `needAtTimer` to that quote's need. Keep it after `TOO_LATE`, which changes nothing in funds, and otherwise clear it. Test a `STALE_OR_LATE` quote and then an applied one that locks nothing.
- It also covers a timer that the partition fired itself. The checker cannot tell the two apart, and a late quote places nothing, so that may stay.

**Three tests of a hold's end** are `ApiTest.aKeyThatFundsHolds…`, `ApiTest.fundsIsToldWhile…` and `CrowdTest.aHoldOfACrowdsKey…`.

- They required a connection to be read again within 50 or 100 ms. They now wait for `KeyHold.LASTS_NANOS` and 30 ms more, and that constant has since become a second.
- A leader now ends a hold by granting `KeyHold.UNLIMITED`, and no test names that. If the grant were never sent or were ignored, a key could wait a second longer, and these tests would pass. No test names `KeyHold.BRIEF` either, which stands for a hold from a leader of 0.7.0.
- To mend them, have `FakeBackend` send `UNLIMITED` once when a hold is taken away, and restore the old waits. Keep a silent leader for the tests of a lapse. Add a hold with no bytes, which must lapse within 50 ms.

**`InboxTest.onlyAKeyWithItsShare…`** now records only grants of no bytes. It would pass if the light key were rationed to one byte. It should record every grant, and require that the light key gets none and that the heavy key's last is `UNLIMITED`.

All four were then mended as the reader advised, by a model that had written none of them. The reader did not see the result.

### Changed with the rules, or as strict

| Test | Why it changed | Verdict |
|---|---|---|
| `PayoutLogTest.custodyPaysNothingThatIsBookedByHand…`, from `d3c03df6a` | It booked a payout by hand while the witness that had it could still be read | The test was wrong, and keeps every check. Booking by hand is for payouts that no witness has. A venue that has read one owes it, and rightly refuses its batch, as `PayoutTest` shows |
| `Statements`, `OnceTest`, `RelistTest` | A rejection as `pair_relisted` is final again | Stricter. The exception in `Statements` has gone, and a new case holds every copy to the first rejection |
| The gateway's `AbsentPartitionTest`, and the pauses in the three tests above | A hold spares a connection its first 2 KiB | Rightly changed. Nothing of a larger message may pass, and a new case bounds what small ones get through |
| The other cases of `InboxTest` and `CrowdTest` | Constants have new names | The same sizes and times |
| `RandomFlow`, `ReferenceShard`, `ValueLimitJudge`, `UndoLogTest` | A limit by value has a third step, and there are two more kinds of write | As strict, with more kinds of input |
| `TrafficTest`, `BackupCostTest`, `FleetTest` | More senders, another archive, and a run through all APIs | Stricter |
| `FakeVenue`, `FakeBackend`, `FixGateway`, `StampLog`, `Rivals`, `ClOrdIdsTest`, `FixConnectionTest`, `ConnectionSharesTest`, `BackgroundThreadsTest`, `QuoteRulesTest`, `ShapesTest` | They follow the product's interfaces, or share a fixture | No check was found missing |
| The planted bug `drop-copy-forgets-a-replaces-name` | Its line was rewritten | The same bug, for the same test |

### The new tests

Each asserts something, and none sleeps or measures real time against a limit. `SheddingTest` and the new cases of `FleetTest` and `BackupTest` run real processes, and wait for events.
`SheddingTest` picks a free port and binds it a moment later, so another program could take it first. It does not wait for its last calls of `shed`, so it could miss a wrong closing, but cannot fail for that.
