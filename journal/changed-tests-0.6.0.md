# The tests and checkers that changed after 0.5.0

A fault test that is wrong may be replaced only by one as strict, and someone else must check that. A model reviewer that did not write the changes
read the tests, checkers and planted bugs that have lost or changed lines since 0.5.0. Those that only gained cases, or follow a new name or field, are left out.

## The checker and the simulator

| What | Change | Verdict |
|---|---|---|
| A trip's time | It lies between the pair's last event and the notice | With reason: no client sees the piece in which an order stopped. On an idle pair that interval is long, and hides a pause that is too short. `BreakerRulesTest` and `MatchingMachineTest` hold the length exactly |
| Phases from before a trader connected | They come from the shard's log | As strict: each still needs the operator's command, and must equal what any client heard. That *every* client hears a step is not checked |
| An order that ends `expired` | It may have tripped the breaker | With reason. The trip is still judged, at the best price that the order crossed |
| A `fok` at the breaker | `not_fillable` comes before `work_limit` | Right: a `fok` counts only what lies inside |
| `overtaken` | It needs a cancel or replace, marked once, of that id on that pair | New. It failed two seeds, and the product was mended |
| `SimProcess` | A turn that waits for a slow disk ends sooner once the disk is cured | The old one was wrong: it stalled a process for 36 s after the fault had ended. While the disk is slow nothing changes |
| `Trader` | It keeps a checkpoint once it has heard a report | As strict. Reports come once only across a checkpoint, and early checkpoints are now tried too |
| `Operator`, `Plot`, `FixBooks`, `ModelTest` | Stops under a lease, a drill of timers, totals against the ledger, a learner | Stricter |
| `replication.pml`, `ReferenceShard` | Maintenance and a learner; auctions and totals | As strict: every earlier assertion and step remains |
| `ServiceReplica.isSound` | [A copy whose snapshots were deleted is not sound](bugs/simulator-takes-a-copy-with-no-snapshot-for-sound.md) | The reviewer's own change, checked by another model. It gives up only some runs with two bad copies, and requires one more repair |
| `RandomHistoriesTest` | It need not reach `BREAKER` or `AUCTION` | As strict for every earlier outcome |

## Tests

| Test | Change | Verdict |
|---|---|---|
| `LinkFormatTest` | A snapshot build needs no pin for a new link version | Weaker, with reason: no release speaks that version. Released versions stay pinned, and a release fails without its pin |
| `TakeoverTest` | The transfer that names no session is gone | With reason: only the 0.4.0 client sent those, and it is refused now |
| `TimerAnswerTest`, the timers in `RemovalTest`, `PausesTest`, one of `ProxyTest` | Deleted | As strict. Tokens and ages no longer exist, and `DisconnectTimersTest` has each late copy, failover and limit by generation |
| `LogShipperTest`, one each of `RetentionTest` and `ArchivingTest` | Moved to `FundsArchivingTest` | As strict, and on a real store |
| Four forced recoveries and one failed archive | They set `archive_funds_days=0` | With reason: the archive would save what they lose. But no test then showed a forced recovery with the default. **Added** one |
| `AccessTest` | Any 409 or `no_timer` counted as allowed | Weaker without reason. **Narrowed** to a renewal |
| `FixSessionTest`, the FIX totals, `InputFilesTest` | They had expected the faults that were mended | Stricter |
| `PlantedFaultTest` | Another partition's trades just after a halt are no longer in doubt | Weaker, with reason: a plain halt had left the audit of a sound cluster unable to pass. It still doubts those that go on for 3 s |
| `OrderRecordTest` | `history` finds an order whatever the period, if the archive is short | As strict, with more cases |
| `BacklogTest`, `BucketTest` | They follow a threshold and a number of tries | As strict |
| `MatchingMachineTest` | Twelve scripts must reach every outcome, where one had to | With reason: there are more outcomes, and the phases too |
| Four known issues' cases about earlier releases | Deleted | One is fixed. The other three describe what 0.4.0 left behind, and are upgrade steps now |

Refused HTTP orders no longer hold up their key's cancels, but no test in the build shows it.

## New tests that depended on timing

None sleeps, or bounds a latency. Four asserted on a single answer that a busy host can miss, and now wait for it: `LostShardTest` (a status within 250 ms),
`StopLeaseTest` and `AuctionCommandsTest` (within 1 s), and `AuctionsTest` (market data that can be behind a FIX session). None had been seen to fail.
The new property tests draw fresh seeds, and passed with 10 to 100 times their tries.

## After the last pass

A second model reviewer read two more changes. `OldClusterTest` only gained a case. `FixCopiesTest.aResentMassCancelCoversTheAccountsThatItsFirstCopyDid` now waits 50 simulated milliseconds before its cut:
since the leader sends its packets in another order, the scene's new order no longer reached funds, and the test's own check of its staging failed. The product ended correctly with every wait from 0 to 200 ms.
With the old bug planted, the changed test fails.

## The checker's `Rules`, and `FixReversalsTest`

A third model reviewer, which wrote neither, compared both with 0.5.0.

`Rules` lost no check. Each line that went is in a method that auctions share: `fee`, `fillResting`, `passesOwn`, `traded` and `endAtExpiry`. The new exemptions apply only once a change of phase has been heard, and
`Phases` requires a cause for each. With no breaker, a claimed trip is still a violation. A maker's fill is now expected after its taker's, which changes nothing, since events are compared by account and the two differ.

`FixReversalsTest` now requires an ended order's true totals where it took "unknown", and the two cases that went tested a search of the ledger that no longer exists. Their 2,500 trades are still reversed.
Two cases had become looser: they no longer looked at the price (44), and one not at the quantity (38). Both do again, and at the average price.

## Nine changes that had no review on record

A model that wrote none of them read their changes to fault tests and checkers.

| Commit | Change | Verdict |
|---|---|---|
| `af21c8ee` | A rejected quote may have been decided at any of its sendings | The checker was wrong. A quote and a `protect` that were sent once are judged exactly as before |
| `b64b0d5c` | A pause may resume after a halt | Stricter: it must have the suspended pause's end, and come before it |
| `e74a8afe` | `SweepsTest` sends twice as many takers | With reason: small takers may use both of a key's windows, whose sum is unchanged. Exactly ten must still wait |
| `e87524c9` | An order rests before matching is stopped | As strict: it adds a check to the staging, and removes none |
| `e4006fdf` | The reference shard pulls the taker's ladder first | As strict: it follows a stated rule, and bytes are still compared |
| `b062a4cf` | Retries get `not_received` | They follow the rule that no retry acts. `WebTradingTest` had become weaker, and would have passed without its cancel. **Restored**: a retry with no cancel, and a first sending after its cancel |
| `578961b6` | The load generator no longer reorders late rejects. `FixMemoryTest` has shorter names, and lost the case of a table that is gone | The first is stricter. The second was weaker, since a session that kept all of the shorter names stayed within 12 MiB. **Its budget is now 4 MiB**; the session's own reports need over 1 |
| `c9149059` | The simulator reads logs through `Program` | As strict: the same comparisons, moved |
| `80aae14e` | The case of waiting reads was deleted | It never showed its bug reliably. `ApiMemoryTest` holds the bound that replaced it, but nothing checks the collector's pauses |

## After `a553feb1`

Model testers that wrote none of these read each change to an existing test, model or checker. Those not named here are as strict, or stricter.

| What | Change | Verdict |
|---|---|---|
| `MaintenanceTest`, `ConsensusTest`, `StopLeaseTest` | A member that the keeper used to take back now waits | As strict on safety. **Weaker on availability**, since [the keeper is gone](replaced-machines.md). The lost promise is a known issue |
| The checker's `QuoteRules.judgeLock` | The first quote after a `protect` may lock in full | **Weaker than the fix needs**: the product could do so only while the protect was unanswered. **Restored** since |
| `SeedsTest` | Two rare paths are staged | Slightly weaker, with reason: the hole need no longer come amid a storm. The floor on checked runs that the reviewer asked for is added |
| The chaos runs' sizes | Rounded up | Looser, with reason: above zero now means a byte |
| `CapacityTest` | Heaps follow the bytes of an order, and one case places other keys' orders first | The same answers. That case is slightly weaker, since its table is under half full |
| `ScheduledBackupTest` | A restore over a lost start of the ledger succeeds | Reversed, since the refusal was the bug. It now asserts the exit codes, as the reviewer asked |
| `ReplacedMachineTest`, `MemberDrill` (both new) | A member beside the old machine may be recovered if it does not count. The drill draws fewer combinations | Weaker than their first versions. **Restored** since, but a successor gets 33 s more while a member is out, which is what the fix costs |
| `replication.pml` | No keeper; a replaced machine; any old disk; the lease of two members | It covers more. But the lease is a boolean, so no clock is checked. It assumes that moves are told first, and that a member which is out, and recovered on the old machine's word, can do nothing |
| `ConsensusTest` | An empty disk rejoins while a member is out | It had lost the restart with two intact disks. **Restored** |
| `ReplacedMachineTest.aMemberThatItHasToldThatItIsOut...` | Only a leader's word counts now | A milder story, with the same last checks |
| The simulator's `NodeProgram` | It skips a misplaced segment as damage | Slightly weaker, [with reason](bugs/simulator-reads-a-misplaced-segment.md) |
| The checker's `Desk` | A pull that is marked `once` may be `not_received` | The reviewer thought it looser. Its author answers that `Options`, just before, requires a retry behind that answer |
| `QuoteTest`, `PendingActionTest` | A retried pull, and a repeated halt, no longer act | Reversed, since they had required the bugs |
| The simulator's `Treasurer` | It resends a batch that is refused as `venue_halted` | It did so in every run. **Narrowed** to those with halts |
| `FixBudgetTest` | It replaces a known issue's case | **Looser**: it skips Logons that are refused |
| `StrayBalancesTest` | A key for each account | The same assertions, but it no longer pins what one key can open after a split |
| The cases for a standby's console, two moves of a shard, lost oldest files and two WebSocket timers | Deleted with their fixes | **Weaker**: the first has no successor, and the others' do not run the whole story on real processes |
| `PredecessorsTest`, `LossesTest`, `TwoSitesTest`, `LostShardTest`, `BackupTest`, `OperatorCommandsTest`, `CertificatesTest` | Set-up and helpers | As strict |

## After `2e5daa99`

Again each verdict is that of a model which did not write the change. Tests that only gained cases or helpers are left out.

| What | Change | Verdict |
|---|---|---|
| `BackupTest`, `OrderRecordTest` | [Restaged](bugs/test-deleted-a-folder-that-was-being-written.md) | As strict. The first has a file in a folder's place, and no longer covers a deleted folder |
| The checker's bounds of a read | [Running sums](bugs/checker-stalls-the-load-that-it-judges.md) | As strict: the same bounds |
| `StopLeaseTest`, `MemberDrill`, `FixBudgetTest` | The refusal's reason; the manual's 33 s; no Logon is skipped | Stricter |
| `PredecessorsTest` | Fewer archives pass, and an opening on the operator's word posts a notice | Stricter. But its helper writes the marks, so it no longer shows that a starting process does |
| `FixAbsentPartitionTest` | A MassQuote's refused copy gets no second report | As strict: it had required the bug |
| `WebTradingTest`'s slow reader | Twenty long answers, and not one | **Weaker**: the silence that is allowed now follows an answer's size, where it was always 30 s. That is the cost of a timer that fires on time. `LimitsTest` now pins that rule |
| The rig `Member` | It stamps by `VenueClock`, as the product does | The same assertions on **milder** input: stamps no longer leap with a wall clock. **Restored** since: the 14 cases of wrong clocks run both ways |
| Cases of known issues | Deleted with their fixes | Those of a replaced member's archive, a discarded standby's, an absent archive and moved twins now have only unit or simulated tests. The second opening's does not send an order |
| `replication.pml` | The assertion on a replaced machine's word holds at every step | Stricter. The six planted faults that involve a replacement are still caught |
| `OldViewTest`, `ActiveVersionTest`, `FixTakeoverTest`, `MemberReplacementTest` | Set-up extracted | As strict |
| `Member`, `Trio`, `ReplacedMachineTest`, `ExampleMakerTest` | The restoration above; a helper | As strict. The new case in `ExampleMakerTest` can pass wrongly if its own request takes 4 s |
| `FixBudgetTest.aSessionTakesNoMoreOrdersThanItCanReportTheEndsOf` | It waited for the log to be trimmed between batches | **Weaker**: its disk was no longer tight. **Undone** |

The outside recorder's judge was wrong twice. It wants `QuoteStatus` 0 for a quote of which no level stands; a second model agreed that 6 is right.
And it takes a limit by value to trip at an account's last fill of an uncross. With seed 9103 the first fill, of 306, passed a limit of 300, and the second the pair's protection, so the venue's order of the two pulls was right.
One model mended that, and the rerun of a `key issue` that was killed. Another found the mended judge at least as strict.
