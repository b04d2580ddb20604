# The tests and checkers that changed after 0.4.0

A fault test that is wrong may be replaced only by one as strict, and someone else must check that. The reviewer here is a
model that did not write the changes. It read every test, fixture, checker and mutation that has lost or changed lines since
0.4.0. Those that only gained cases are left out.

## Checkers, the audit and the simulator

| Test | What changed | Verdict |
|---|---|---|
| The simulator's `Blueprint` | Its assets have 8 decimals, not 2. Lots, ticks, fees and random draws are the same | As strict. Before this, the new rule against overcharging fees had silently closed most of its pairs: see below |
| The checker's `Rules`, `Book` and `Work` | A later piece of a giant request may end at an expiry time, and a `fok` that would meet one there ends as `work_limit` | Weaker, with reason: no order may trade after its expiry time, and a client cannot know a piece's time. The end passes only in a later piece, at an order that has such a time, and not before it. `SweepPiecesTest` requires each other case to fail |
| The checker's `Rules.pieceOf` | In a run with wrong clocks, such a `fok` may end by the old rule or by the new | Weaker, with reason: which expiry times funds keeps from the shard then is not in the record. With true clocks there is one right outcome |
| The checker's `Rules.expiresOnArrival` | An order whose first piece cancelled only its account's own orders did not expire on arrival | As strict. The checker had raised a false alarm, and those cancels must still be the book's |
| The checker's `Desk` | A taker is run at its last report, not its first | As strict. One whose last report never comes is run at the end, and fails there |
| The witness's `Statements` | It took the new state `accepted` wherever it takes `pending` | Weaker without reason, since only a copy's answer may have that state. **Restored**: a fate that was asked for may not |
| The audit's `LedgerCheck`, for entries marked prompt | A pair's trades may not go back to earlier terms | Stricter |
| The same, for late entries and ledgers of earlier releases | Halts and frozen takers are not checked, and a trade may have any terms since those of the pair's last | Weaker, with reason: the audit failed on sound clusters, and an old ledger does not say which trades were late. It is the largest loss here. A trade that an earlier release made during a halt, or under outdated fees, now passes, and only [the manual](../docs/ledger.md) says so |
| The audit's `Cut`, `History`, `RemoteCluster`, `OrderHistory` | A read ends after all that was told. A missing copy is awaited for 3 s. An order is looked for on every shard | As strict, or stricter. A copy that stays missing still fails the audit |
| The audit's `ClusterSurvey`, `AuditTest` | They wait for `hasLog()`, not `whole()` | As strict. `whole()` now includes the archive, which the audit reads itself |
| The audit's `InFlight` | Its sums wrap, where they threw | As strict: the result must still equal the ledger's |
| `OperationCheck`, the simulator's `LedgerReconciliation` | They skip the new `RoomStep` as they do `RetireBatch` | As strict. No operator makes one |
| The simulator's `Run`, `Cluster`, `Storm` | A quarter of a batch's seeds get a drill after their storm. Half of those have an archive on each host, and those of one drill a small disk budget | As strict in its checks, with more faults. Those seeds tell other stories than before; the seeds that tests name do not get drills |
| The simulator's `CursorExpiryCheck` | An early gap is excused in runs with a small disk budget | Weaker, with reason: the grace is dropped while a disk is short. Only the new drill sets a budget, in about one seed of 32 |
| The simulator's `FixGateway`, `FixEngine`, `FixFirms` | A socket can be full, and a session's exception fails the run | Stricter |
| Mutations `header-never-mended`, `trim-too-early`, `trim-within-grace`, `whole-without-snapshot`, `refilled-disk-vouches` | They quote the new source | The same bugs, by reading. They were not run |

## Tests

| Test | What changed | Verdict |
|---|---|---|
| `RunbookTest`, the failed archive | It required trading to go on by trimming what was not archived. It now requires that nothing is trimmed until the next backup | Another rule, with reason: a backup and the archive must hold all that was acknowledged. The checks of `restore` are the same. That orders are refused in the end is a cost in availability |
| `SeedsTest` | The reviewer added a least number of fills | Stricter |
| `ReplacementTest`, damage that only the twin can repair | It also deletes the copy of the tail and stops the transfer lane | As strict. Either would now mend the damage. The assertions are the same |
| `OnceTest`, `WebTradingTest`, `FixSessionTest`, a copy behind its cancel | `too_old`, where it was `overloaded` | As strict about the copy having no effect. But the answer is now final, and can come within the 55 s in which 0.4.0 promised none |
| `OnceTest`, a rejection for an open order's id | `duplicate_id`, where it was `repeated`, and asked twice | Stricter |
| `OrderTest`, a cancel behind a waiting order | The cancels come from another session | As strict. On one session it required requests to act out of order. Two new tests cover that case |
| `ApiTest`, a key's surplus connections | They must wait, where they had to be closed | Stricter: all events, and no reconnect |
| The gateway's `SessionTest`, a shard that was never reached | The order is placed and all its events come, where it was refused | It had stopped checking their order. **Restored** |
| `OwnBooksTest`, a checkpoint before a denial | `bad_amount`, since the library no longer refuses for a shard | As strict |
| `MarketDataTest`, a pair that is not known | `shard_recovering`, where it was `unknown_pair` | As strict. The door gives the final answer, which `MarketFeedTest` requires |
| `MarketDataTest`, the audit's `TestVenue` | One asset has 8 decimals | As strict. The amounts in units are the same |
| `WebTradingTest`, a session's old connection | Its send may fail, as it is closed at once | As strict. The assertions are the same |
| `PlantedFaultTest` | A rewritten entry keeps the prompt mark | As strict |
| `SessionStoreTest`, `ReadTest` | New fields of replies are not compared | As strict for all that they compared |
| `Browser`, for the console's tests | It leaves out messages from Chromium's own pages | As strict for the console's pages, which have other addresses |
| `FixFuzzTest` | It accepts the new type of refusal | As strict. The message must be the same |
| `ClusterFolderTest` | The unknown version is 3 | As strict |
| `WindowTest`, `FailoverTest`, `SubscriptionIndexTest`, `FeedTest`, `HostileClientTest`, `BrokenApiTest`, `MarketFeedTest`, `OperatorCommandsTest`, `DegradationTest`; the fixtures `Rig`, `FakeBackend`, `FakeVenue`, `FakeClient`, `TestLog`, `SessionStore`, `Member`, `Invocation`, `WebClient` | New signatures, helpers and switches | As strict. No limit, seed or workload differs |

## Whether the simulator still trades

Seeds 1,000,000 to 1,000,079:

| Code | Accepted requests | Fills | Checked to the end |
|---|---|---|---|
| 0.4.0 | 93,008 | 19,334 | 75 |
| With the rule against overcharging, and the old assets | 56,749 | 5,938 | 77 |
| With 8 decimals | 109,737 | 23,016 | 76 |

The drills make runs longer, so the fills in a simulated second are the fairer measure: 25 in 0.4.0, 7, and 25 again.
`SeedsTest` had no check that would notice such a loss. It now requires 160 fills a run.

## Timing in the added tests

Most of them run on simulated clocks. These depended on the host's speed, or on each other:

| Test | The risk | State |
|---|---|---|
| `CurrentReadsTest`, an audit that waits for a process | The audit's 3 s began before its survey, so a slow survey used them up | Fixed in `Cut`: they begin when the copy is first missed |
| `MarketDataTest`, recent trades after a restart | Both twins had to recover within the 5 s that one question waits | It asks again while the answer is `shard_recovering` |
| `BucketArchiveTest`, a file that grew | It shared two folders with another test | Its author had fixed that |
| `BackupTest`, a forced recovery that lists what only the ledger holds | It stopped a follower that it assumed to have the whole log | It waits until the follower has it |
| `BackupTest`, members that kept only their snapshots | It ran `force-recover` once, while other processes could still be starting | It waits for them, as its neighbours do |

None of the four that the reviewer changed was seen to fail: it found them by reading.

## The second review

Another model, which wrote none of the later fixes, read what they changed in tests, checkers, scenarios and mutations, and held that against the promises
of 0.4.0. It judged by reading, and ran only the audit's two new tests. Where its verdict differs from one above, it is the later one.

### Checkers, scenarios and mutations

| Test | What changed | Verdict |
|---|---|---|
| The audit's `LedgerCheck` | A late trade is a violation if no moment at which its order may have been accepted allows it. If only an earlier moment does, it is counted and named | Stricter than above. Still weaker than 0.4.0, with reason: a counted trade does not fail the audit, though it could not be checked, since a sound venue would then fail for ever |
| The audit's `Audit`, `Reconciliation` | The ledger is read, and each copy verified, once for all attempts. A ledger whose archive is away is not checked, where it was a violation | As strict. The ledger is read on to the replay's cut, and what is not checked still fails the audit |
| The audit's `InFlight` | A partition's own transfers and reversals count as unsettled until the ledger's entry is fed back | As strict. It follows the corrected meaning of `unsettled`, and the rest must still be zero. It takes the number of an earlier release's transfers from funds |
| The simulator's `FixFirms` | A BusinessMessageReject of a cancel or replace passes as an OrderCancelReject, unless it is `stale` | Weaker, with reason: it replaces a false `OrdStatus`. It passes with any text and in any run, so only `FixNamesTest` holds the door to a status when one can be had |
| The simulator's `FixEngine` | A Logon may be refused because its session's partition is away | Weaker, with reason: such a Logon used to get no answer, or `not_ready`, which passed too. The engine does not check that the partition was away, but must be logged on and in step at the end |
| `chaos add-partition-kills` | The second split's kills begin with one of a funds member once the copying has begun | Stricter for the split. Only the first split now has kills while its members start. The checks are the same |
| Mutation `copy-passes-its-successor` | Only dated copies pass, where all did | A smaller bug, so as strict. Not run |
| Mutations `mount-point-filled`, `repairing-means-gone` | They quote the new source | The same bugs. Not run, but every mutation's quoted line is in its file exactly once |

### Tests

| Test | What changed | Verdict |
|---|---|---|
| `OnceTest`, `WebTradingTest`, `FixSessionTest`, a copy behind its cancel | `overloaded` again, and `too_old` only after the window | Stricter: it keeps the 55 s. The last two are again those of 0.4.0 |
| `ResentTest`, `FixCopiesTest`, a copy that may be from before a mass cancel | `overloaded`, where it was `too_old`. A FIX copy that followed its session's mass cancel must be placed | As strict about having no effect, and stricter about the later copy |
| `ResentTest`, an undated copy with a higher id | It must be refused, where it had to be placed, unless it came by the mass cancel's own stream | Another rule, with reason: the id may be from another counter. It costs a refusal of an order that was in fact later |
| `FixHindranceTest`, a drop copy beside a dead shard | It must log on, where it had to be refused | Stricter in that. But it had stopped checking that the live shard's reports come during the outage. **Restored** by its author |
| `LimitsTest`, `CapacityTest`, too many remembered answers | The session loses its answers and lives on, where it had to end | Another rule, with reason: they required the bug. The same key pays, and a resend whose answer is gone must be `too_old` |
| `CapacityTest`, the simulator's heap | 25 GiB, where it was 24 | A looser limit, with reason: it is the default heap, which grew with each balance's row. That is a recorded cost. The rates and the case of 11 GiB are the same |
| `NettingTest` | Credits and debits are summed apart | As strict. It still names every posting |
| `HistoryReportTest` | Two members no longer outvote a later history | Stricter. It required the bug |
| `EndedHistoryTest`, a withdrawal in a restore's halt | A custody key's is refused, and an operator's must succeed | Weaker, with reason: undone withdrawals must be booked before the venue opens. It narrows what 0.4.0 promised. `OperatorTest` holds the operator to every other halt |
| `RunbookTest`, a backup from before a split | Its restore must have the trade and all five transfers, where it stopped at the fork | Stricter. It required the loss |
| `ConsoleTroubleTest`, a gateway that is cut off | "Trading has stopped", where any error's verdict passed | Stricter |
| `HttpManualTest`, the market maker | Its log must also show a reversal | Stricter |
| `WholeCopiesTest`, an archive that lost its end | It waits for the files to go, not for the status, and also asks `ready-to-stop` | Stricter, and rid of a race |
| `BucketArchiveTest`, a file that grew | The restored venue is refused the old `archive.toml`, and gets a prefix of its own | As strict. The trades must be the same |
| `HistoryFoldersTest`, archives of different histories | Deleted with the rule that it tested, which went by folders' names | As strict. `ArchivedLogsTest` requires the refusal by the archives' entries |
| `FixResumeTest`, a Logout and a hang-up | It sends 20,000 orders that are taken, not 8,000 that are rejected | As strict. The first report must still be resent, and not gap filled |
| `AuditTest`, a moving twin | The obstacle is at `archive/ledger`, since `archive` now exists from the start | As strict |
| `PlantedFaultTest`, `Doctored` | They follow a ledger that is read in stretches | As strict. A sound venue may also have no trade in doubt |
| `SessionStoreTest`, `HostileClientTest`, `OtherHistoryTest`, `DepositRoomTest`, `ClusterMemoryTest`; the fixtures `Rig`, `SessionStore`, `FakeBackend`, `FakeVenue`, `FixScene`, `ScriptedFirm`, `SimDisk` | New fields, helpers and switches | As strict. `FakeVenue` also requires that all that is available can be withdrawn |

### Cases of known issues that were deleted though they would still fail

| Case | What it still asks for | Verdict |
|---|---|---|
| `sessions-locked-out-by-other-partition` | The Logon of a FIX session that the absent partition stores | It asked too much: nobody else knows that session's numbers. `FixAbsentPartitionTest` and `AbsentPartitionTest` require the rest, but not on real processes |
| `undated-copy-is-misplaced-around-a-mass-cancel` | Two answers to copies that funds cannot tell apart | [The proof](bugs/copy-is-misplaced-around-a-mass-cancel.md) holds. Both are refused, and neither rests |
| `copy-is-placed-after-a-fix-mass-cancel` | A final answer at once | It asked too much. `ResentTest` and `FixCopiesTest` require that both its copies have no effect |
| `repeated-cancel-after-hides-a-fired-timer` | The first answer for a copy with no `reference` | [The proof](bugs/timers-call-that-waited-undoes-a-later-one.md) holds: the copy has the bytes of the next renewal. A firm that gives no `reference` can still miss a firing |
| `refusals-pass-the-disk-budget` | That the flood ends, which is now slowed | `FullBudgetTest` replaces it, in the simulator |

### Timing

| Test | The risk | State |
|---|---|---|
| `BucketArchiveTest`, a move while the folder is away | It waited for a twin's status to say that the ledger was trimmed, but `archive` looks at the files, which go later | Its author made it wait for the files |

The reviewer found it by reading, and found no other in the added tests that use real processes or threads.

## Three tests that were loosened before 0.4.0

| Test | What it had lost | Now |
|---|---|---|
| `LongWorkTest` | Three large `fok` orders were on their way at once, and then ten, since a key is now held to the orders that they could meet | A second case has the first one's 20 orders on a book as deep as their limit, where only one may be on its way |
| `StaleListingTest` | An order for an unknown pair had to be `not_ready` while funds is away, and then could also time out | It must be `not_ready` once the gateway's lease has ended. Before that it goes to funds, which alone may judge a pair, and may never be called unknown |
| `ReleasedFoldersTest` | After a restore it compared only totals, where it had compared balances and open orders | Every column of the balances is compared, with the locks released. Each open order of the backup must be cancelled in its shard's log |

`sim` used to fail a batch of 200 fresh seeds that missed a rare path, which happened by chance. It now does so from 1,000 runs. `SeedsTest` still requires every path of its 250, and now every fault too.

## The third review

A third model, which wrote none of the last fixes, read every change that they made to a test, checker or planted bug. It ran the deleted cases of known issues, and the tests that it mended.
It found no limit, seed or assertion that was loosened to let a fault of the product pass.

### The simulator and the planted bugs

| Test | What changed | Verdict |
|---|---|---|
| `Hindsight`, `Trader` | The checker goes on past a gap, with the missed events from the shards' logs. A trader that missed some has its statements left unchecked | Stricter. Such a run had no verdict on any trader |
| `RequestMix` | An id whose fate is unknown is not used again | A narrower workload, with reason: the checker, which had stopped by then, could not tell the two requests apart |
| `Plot`, `Scenario` | Over half of a batch's seeds get new faults, which take about half of their strikes. A quarter believe in one host | As strict in its checks, with more kinds of fault, and each old kind less often. `GrowthTest`'s four seeds with FIX are drawn so too. Seeds that once failed are not |
| `Machine`, `ServiceReplica` | A node may stop at a file that the storm deleted in that life, or for damage after failed reads. A copy whose reads fail is not counted on | As strict. Each applies only with its new fault |
| `LogAgreement` | It also reads what is written and not synced | Stricter |
| `Batch` | `sim` fails for a missed rare path from 1,000 runs, not 200 | A looser limit, with reason: see above. No test depends on it |
| `SeedsTest`, the seed whose FIX sessions filled the budget | It was added to a list that runs without drills, so it never had the small budget | It tested nothing of that bug. **Mended**: it runs as the command does, and requires the drill |
| Mutation `archived-into-a-mount-point` | It takes away all three guards, where it took one | A larger bug, so easier to catch. With reason: the later guards stop the same loss. `ArchivingTest` passes without the first alone |
| Mutation `mount-point-filled` | `ArchivingTest` must catch it, where the drills had to | The same bug. It no longer shows that the simulator would find it. Not run |
| Mutations `copy-passes-its-successor`, `read-skips-barrier`, and `checker-only.edit` | They quote the new source | The same bugs. Not run |

### Tests

| Test | What changed | Verdict |
|---|---|---|
| `LostMemberTest`, a successor on another machine | Its address is `0.0.0.0`, not a multicast one | As strict. `ThisMachine` takes both for another machine's, and a connection to either fails at once. Neither shows a host that is silent |
| `ResentTest`, copies after a mass cancel | They must be refused, where a key's higher id or later date had them placed | Another rule, with reason: they required the bug. Placing is still required by one stream's dates, and after the window. It costs refusals of orders that were in fact later |
| `FixMemoryTest` | Its copies are true ones. The bound on one session's names moved to `TargetNamesTest` | As strict for the gateway's budget. A little weaker for the bound: no test then required that a session stays logged on through 25,000 copies. **Restored** since, as `aSessionKeepsOnlyTheLatestNamesOfCopies` |
| `FixNamesTest`, Pending New | The gateways are cut from the shards | As strict. The status now waits for the decision, and would otherwise follow the order's own report |
| `FixAbsentPartitionTest`, a read that needs the shards | The twins are paused too | As strict. Without that the read is now answered, which `AbsentPartitionReadTest` requires |
| `WholeCopiesTest`, an unmounted archive | `down` must fail, and stop everything, where it had to succeed | Stricter |
| `HistoryFoldersTest`, the order of archives | Deleted with the rule that went by names | Stricter in `ArchivedLogsTest`, which goes by entries |
| `ExtremeAmountsTest` | It also runs with tiny tables, and a client that is sent back attaches again | Stricter. A real client does so too, and the seeds and assertions are the same |
| `ApiTest`, a door's copies | 400 orders at a cost of 250, where it had 2,000 at 24, and a control at a cost of 1 | As strict that the cost counts, which it had not shown. It no longer uses a door's real cost |
| `SessionStoreTest` | The new window is not compared | As strict. `SessionStoreBudgetTest` compares it |
| `AbsenceTest`, `LongWorkTest`, `ReleasedFoldersTest`, `StaleListingTest`, `SeedsTest` | More assertions and cases | Stricter |
| `ApiMemoryTest`, a listing that lags | Its new pair had been listed from the start | Half of it could not fail. **Mended**: it lists one |
| `ArchivedLogsTest`, `BatchAfterSplitTest`, `BrokenApiTest`, `CapacityTest`, `ConsoleTest`, `DiskUseTest`, `FixTakeoverTest`, `ClusterMemoryTest`, `InboxTest`, `LogShipperTest`, `MetricsPortTest`, `PlacerTest`, `LogQuotaTest`, `RevocationTest`, `DegradationTest`; the fixtures `SessionStore`, `FakeGroup` | New signatures, fields and helpers | As strict |

### The deleted cases of known issues

All 15 were run again, unchanged, on a host at three to four times its cores.

| Case | Result |
|---|---|
| The seven `fix-*` cases, `archive-mounted-late-and-unmounted-passes`, `copy-from-a-fast-clock-passes-its-keys-mass-cancel`, `rations-overdraft-stops-a-keys-cancels`, `read-is-refused-while-another-partition-is-down`, `restore-passes-over-a-renamed-history` | Right |
| `unread-orders-make-a-gateway-sick` | Right. A new case shows what is left of its kind |
| `old-twin-files-pass-at-the-upgrade-of-a-restored-venue` | It fails, but only for its wording: the twin stays down, and says that its files may be of another history. An old `log/` beside the right `snapshots/` is [still served](bugs/old-twin-files-pass-at-an-upgrade.md) |
| `waiting-reports-of-thousands-of-connections-slow-a-gateway` | **Not ended on a crowded host.** The other key's orders went from 11 to 121 ms in one run, and from 13 to 19 ms in another. The control stayed at 6 ms. [Its fix](bugs/a-keys-crowd-slows-its-gateway.md) says as much, and the case is back |

### Timing

All were found by reading, and none was seen to fail.

| Test | The risk | State |
|---|---|---|
| `LostMemberTest`, the only gateway; `ReleasedFoldersTest`, a restore | They compared `unsettled`, which falls to zero only some time after a deposit or a start | They wait until nothing is unsettled |
| `ApiMemoryTest`, reads that take turns | 1,500 lists took 4.4 s, and one that waits for 10 s is refused | 1,500 reads of balances, and 100 lists, which pass the same bounds in 1.6 s. Asking again would have hidden a lost turn |
| `ApiMemoryTest`, a long list; `MarketDataTest`, books that outgrow their memory | They counted on every order resting, but orders are refused while a shard looks dead | They send until enough rest |
| The same `MarketDataTest` | Its feed would end for another reason if the transfer lane took over 2 s to answer | It waits for the lane first |
| `MarketFeedHistoryTest` | Its server took one connection at a time, and the feed dials again after 0.5 s | It serves them side by side |

Another model checked the change to `ApiMemoryTest.readsOfManyStreams…`. With 100 lists it no longer showed that a list gives its place back. As that model advised, it now makes three such rounds.

A third model read what the others had not, up to `22cb89c6`. `FreezeTest` and `ApiMemoryTest`, which lost lines after their review, are stricter.
The checker's `DirectChecker`, `PairStage`, `ParallelChecker` and `Workspace` are as strict: they only pass on the size of a piece.

## The fourth review

A fourth model, which wrote none of them, read the changes from `22cb89c6` to `b826c071`. It ran nothing. No checker or planted bug changed, and no limit or seed was loosened.

| Test | What changed | Verdict |
|---|---|---|
| The load generator's `FixClient` and `FixReports` | A BusinessMessageReject of a cancel or replace is its denial, where it ended the run | Another rule, with reason: [the manual](../docs/fix.md) allows it. The checker gets the denial, and still forbids a rejected cancel. One for a new order, or an old copy's `stale:`, still ends the run. **A little weaker than the manual**, which allows it only if the order is not the session's: that is not checked here. `FixAbsentPartitionTest` requires it in one case |
| Its new `LateRejects` | The `too_late` of a cancel or replace that had no answer at a Logon is put back in its place | As strict as the manual. Nothing is dropped, the pair's other events keep their order, and a request that gets no answer still fails the run. Answers pass the held events. It does not check that the gateway asked for that request's copy |
| `TimerAnswerTest` | It only gained lines. Two of its new tests first required a late copy's first answer, and now require `stale` | Another rule, with reason: [they required a false answer](bugs/copy-of-a-timers-call-is-told-that-it-acted.md). The answers are still exact, the checks of the orders are the same, and a new test requires the first answer of a copy that changes nothing |
| `FixReversalsTest`, `FullBudgetTest`, `ArchivedLogsTest` | Helpers, comments and more cases | Stricter |
| `BrokenApiTest`, `ApiMemoryTest`, `ApiServersTest`, `ClusterMemoryTest`, `ReadTurnsTest`; the fixtures `SessionStore`, `TestVenue`, `earlier.py` | New signatures and options, whose defaults are the old values | As strict |
| The case `fix-session-with-a-full-tape-stays-stuck` | It requires every cancel within three Logons, where it required 1,000 in one. A gap counts as not staged | Stricter in what must come, and looser in when |
| The deleted cases `fix-trade-cancel-takes-a-like-later-order-for-its-own` and `lists-stuck-on-a-partition-refuse-anothers` | `FixReversalsTest` and `AbsentPartitionApiTest` stage the same | The first is stricter. The second requires the list to come before the stuck ones end, where the case gave it 5 s. Neither case was run again here |

It found no race in the new tests. Most run on simulated time, or on none. `AbsentPartitionApiTest` needs one list answered before the stuck ones time out, which leaves it seconds.
The new test in `BackupTest` does not wait for `funds-2` to catch up, but a lag only adds rows to a list in which it looks for three.
