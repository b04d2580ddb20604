# Checking from outside

`chaos` sends only orders, cancels, replaces and reads, so market data, drop copies, timers, keys and operators' actions had
no check on real processes under faults. `checker/outside` was written from the manual alone to cover them. To see that it can
fail, a record was doctored in seven places, such as a dropped update and a doubled fill, and each was found.

**A new key was called bad.** With seed 1141949470, a key was issued while a gateway was paused. A request waited in that gateway's
socket, and on waking its door answered `bad_key`, which is final, before its loop had heard of the key. Pausing a gateway on
purpose gave that in 3 of 16 requests. A gateway that is cut off from funds would have done so for as long as the cut lasted.

Making `key issue` wait for the gateways cannot cover one that does not answer. So the refusal waits instead, for one echo from
the funds leader, and turns into `not_ready` if the key has arrived meanwhile or no echo comes. A good key costs nothing more.
A wrong secret waits too, so that the answer does not show which ids exist.

**A revoked key traded.** The repeat of that run showed the reverse: an order that was sent after `key revoke` had returned
was accepted. Funds checked revocation only for operators' actions, and otherwise trusted the rights that the gateway
wrote on each message, so a gateway that had been paused let an open session trade or withdraw. Funds now takes those rights away itself.

**A timer fired 9 ms early.** Its time ran from the leader's last turn, which on a quiet venue can be well before the call. It now
runs from the turn after.

## The check of release 0.2.0

The promises were listed again from the brief and the manual; [the manual's list](../docs/promises.md) is the result. Those that no
record judged got stories in `checker/outside`: gaps, open orders at a cursor, reads over HTTP, listings under traffic, "cancel, then
spend", reruns of a batch, new pairs, FIX's other requests, and revoked readers. A record was doctored in ten ways, such as a missed
fill that is lost, doubled or swapped, and each was found. A lost event goes unnoticed there if it is the first or last after a cursor
and leaves the book alone.

On separate machines, a plan of about 20 faults in 450 s cut the power of each role and then of everything, cut off and paused each role that
clients wait on, and destroyed four machines. `checker/outside` had all but the destroying. The last pass had a plan of half that length.

| Where | Traffic, offered at 300,000 a second | Commit | Seed | Checked | Violations |
|---|---|---|---|---|---|
| Machines | `bench --door all --chaos-checks` | `9fd6a07` | 784043523 | 89 million requests, at half the rate | 0 |
| Machines | The same | `4780d50` | 784043523 | 145 million | 0 |
| Machines | The same | `6b71b11` | 829248277 | 148 million | 0 |
| Machines | `bench --chaos-checks` | `6b71b11` | 303018985 | 149 million | 0 |
| Machines | `checker/outside/run --dir` | `4780d50` | 3550909846 | 1.1 million checks | 1,607, all the recorder's |
| Machines | The same | `6b71b11` | 408340875 | 1.2 million | 8, from two orders on new pairs |
| One crowded host | `chaos random --door all` | `7d5b08c` | 697568350 | 7 million, at 37,000 a second | 0 |
| One crowded host | The same | `3ecdfb5` | 474826305 | 35 million, at 248,000 a second | 0 |
| One crowded host | `checker/outside/run` | `3ecdfb5` | 1953837988 | 130,000 checks | 0 |
| Machines | `bench --door all --chaos-checks` | `f2b2c8e` | 168788429 | 73 million | 0 |
| Machines | `checker/outside/run --dir` | `f2b2c8e` | 2455545967 | 589,000 checks | 1,677, all for a clock 79 ms behind where 50 were allowed; not run again |
| One host, beside a build | `chaos random --door all` | `f2b2c8e` | 721608515 | 32 million, at 249,000 a second | 0 |
| One host, beside tests | `checker/outside/run` | With the fix for new pairs | 2965933108 | 188,000 checks | 0 |

No run of `chaos random --door all` held the full rate. The simulator ran 63,200 fresh seeds, of which four failed, each for its own
reason. After their fixes it ran 11,100 on `6b71b11` with the last simulator fix, and 10,800 on `f2b2c8e`, and none failed. Of those 21,900, 1,921 broke more than the
design survives and stayed down, and in 147 a client outstayed the logs.

### Found in the product

**The doors were refused after 40 seconds, with no fault.** Each of their requests is remembered for a minute, and with funds machines of
16 GiB the table held about 4.5 million. It now holds twice as many, and the hour's window may use only half of it. Short benchmarks could not
show this. Refusals still follow a catching up on such machines, for about a minute. Where the metrics were read, the reason was still `at_capacity`.

**A twin with no snapshot called itself whole**, in one simulator seed of about 50,000. It is [fixed](bugs-simulator.md).

**A new pair was called unknown.** An HTTP order for a pair that was added while its gateway was paused or cut off got a 422, which is
final, although `pair add` had returned. The doors look the name up in the gateway's own listing. A POST now waits for an echo, as
for the new key above. **WebSocket, FIX and reads still have the fault**: the first two would have to hold a session's later requests meanwhile.

### Found in the checks

| The check | Was wrong because | Now |
|---|---|---|
| A request with a `valid_until` 1 ms in the past is stale | The deadline is on the leader's clock, and the members' were 8 to 18 ms behind the recorder's | `--skew-us`, which is 0 on one host |
| A drop copy's `sync` is answered | The recorder ignored `NextExpectedMsgSeqNum` in the reply, and then gap-filled its own TestRequest | It follows the field, and asks again |
| An old FIX copy is `unknown` afterwards | Funds remembers it as rejected, which is no effect either | Either passes |
| One row of a withdrawal fails | It counted the summary line too | It compares the line's number |
| Three simulator seeds | See [the simulator's bugs](bugs-simulator.md) | Each is a test |

### Changes to existing tests since 0.1.0

None hides a failure or shortens a measured latency. These lose something:

- `FixExpiryTest` went with the behaviour that it tested, but `GapTest` has nothing for a ledger that does not answer, which still ends a FIX
  session as `cursor_expired`.
- `--door all` sends 4% over HTTP in place of 25%. Two new tests send everything over it.
- `--ramp` hides how a cold cluster takes the full rate, and `--check-later` frees the checker's cores, so a figure must name them. From a million a
  second only Kestrel's sender gathers its messages, not the peers'; the wait is timed.
- A request that waits for the client's window is now recorded as sent, so one request for each sender counts as in flight a little early.

## The check of release 0.3.0

The promises were listed again from the brief and the manual. `verify/checker/outside` gained custody, the post-trade feed, reversals, notices and
trade times on every stream, price protection, the work limit, leases, cancels by key, and clients that come back to a restored venue. A record
was doctored in nine ways, such as a lost trade cancel and a doubled withdrawal notice, and each was found.

The machines were 11 of 4 cores and a driver of 8. Their two plans had 16 and 13 faults, and three hand-overs, in about 140 s: power loss of each role and of everything, partial
and one-way cuts, a disk of 20 operations a second, full disks, and a member's clock moved by an hour. No machine was destroyed. The host was crowded throughout.

| Where | Traffic | Offered a second | Commit | Seed | Checked | Violations |
|---|---|---|---|---|---|---|
| Machines | `outside/run --dir` | 300,000 | `31710002` | 1932045501 | 460,099 checks, beside 72 million requests | 0 |
| Machines | `bench --chaos-checks` | 300,000 | `bbb54fc0` | 941156743 | 52.6 million requests, 118,352 reads | 0 |
| Machines | `bench --door all --chaos-checks`, three times | 300,000 | `08bc7b68`, `d6ce7447`, `bbb54fc0` | Not kept | **Failed** before any fault | |
| Host | `chaos random --door all` | 40,000 | `eb9f2944` | 671058651 | 4.0 million requests | 0 |
| Host | The same | 60,000 | `31710002` | 60157555 | 7.3 million | 0 |
| Host | `outside/run` | 20,000 | `eb9f2944` | 3832634651 | 128,714 checks | 1, the recorder's |
| Host | The same | 10,000 | `eb9f2944` | 549116174 | 78,509 | 20, the recorder's |
| Host | The same | 10,000 | `eb9f2944` | 2003960991 | 64,301 | 4, the judge's; 0 when judged again |
| Host | The same | 100,000 | `08bc7b68` | 3754496179 | 183,349 | 2, the recorder's |
| Host | The same | 100,000 | `31710002` | 3754496179 | 224,836 | 0 |
| Host | The same, with `held_batches=64` | 30,000 | `bbb54fc0` | 3800125665 | 108,030 | 0 |

### Found in the product, and still open

**A FIX session under a flood is lost.** On the machines, two sessions carried FIX's share of the traffic. A client that read all that it was sent
got `too_slow` after about 233,000 reports, 8 s into the run. It logged on again, got 270,000 to 350,000 more within a second, and was logged out again.
Each Logon allows only 8 MiB more, and from 96 MiB a Logon without a reset is refused. Two runs ended on a message numbered 1, which fits that refusal; the
third, which printed the Logouts, was stopped before it. Why the first confirmations came late is not known, nor whether 0.2.0 would pass on those machines.
The session should stop taking reports and orders while it is over its limit. So the independent checker has not seen the doors at the full rate in this release.

**A partition without a leader holds up the others' clients.** With two members of partition 1 killed, about half of the HTTP requests for accounts of partition 0,
cancels included, ended as 504. With partition 0 down, every request is `not_ready` once the lease has ended. `DegradationTest` kills only
partition 1 and looks only at the next two seconds, so it sees neither. The manual now says both.

### Found in the checks

| The check | Was wrong because | Now |
|---|---|---|
| New fees apply | It set fees on lots of one whole unit, which the venue now declines | Its pair has lots of 10,000 |
| FIX's replies come in order | Status messages came between them | It passes over those, and the drop copies check them |
| Changes to a pair are told once | It missed fee changes in `operations` | It counts them |
| A restore replays the archive | It restored the first of four backups, which the archive no longer reached, as `restore` said | It takes the last but one |
| A reconciling client leaves after 0.5 s | A cancellation was lost, and the run hung | It keeps its own time |

### Changes to existing tests since 0.2.0

Two had lost strictness without need, and have it again: `FixSessionTest` took any `OrigSendingTime` on a resend, and `OnceTest` no longer showed that
an open order's receipt outlasts the hour. These lose something for a reason:

- In a quarter of the simulator's runs with true clocks, one member's clock is now wrong. Deadlines are not judged there, but no stamp may be 100 ms early.
- An illness now starts only in a cluster that has recovered, so it no longer meets a member that is marked out.
- `StaleListingTest` takes 503 or 504 for an order while funds is away, and `ReleasedFoldersTest` compares only totals after a restore, which cancels the orders.
- `LaneFormatTest` skips its other readers for bytes that fail at once, and `Statements` takes a fill's `reversed` on trust.
- `FixFailoverTest` runs 10 seeds where it began with 40. All 40 passed at `d5143c7c`.

## The check of release 0.4.0

The promises were listed again from the brief and the manual. `verify/checker/outside` now adds partitions and isolates a shard among its faults, takes each
partition away in turn, and has a busy FIX firm that resends, changes gateway and lets its session stall.

The machines were two sets, each 11 of 4 cores and a driver of 8. A plan had about 10 to 15 faults: power loss of single roles and then of all
but the gateways, partial and one-way cuts, a disk of 20 operations a second, full disks, and a member's clock moved by an hour. Among those a partition was added, on the hosts of settlement
and the spare, and a shard was isolated. In all runs but the first, a new member was killed as it noted the fork. No machine was destroyed. Other work crowded the host, less so in its last two runs.
"Fork kills" is `bench --dir --door all --chaos-checks` beside a script that aborts one `partition add`, and at later forks kills the command with the new members, the leaders, the gateways or everything.

| Where | Traffic | Offered a second | Commit | Seed | Checked | Violations |
|---|---|---|---|---|---|---|
| Machines | `bench --dir --door all --chaos-checks` | 300,000 | `5a8ef8c4` | 40417 | 103.5 million requests, at 294,000 a second | 0 |
| Machines | The same | 300,000 | `f133c436` | 90533 | 97.5 million, at 292,000 | 0 |
| Machines | The same | 300,000 | `b99ac88f` | 61871 | 52.4 million, at 264,000 | 0 |
| Machines | `outside/run --dir --grow-to --skew-us 100000` | 300,000 | `5a8ef8c4` | 31189672 | 2,255,625 checks | 32, the judge's; 0 when judged again |
| Machines | The same | 300,000 | `f133c436` | 4259317574 | 2,291,645 | 41, the judge's; 0 when judged again |
| Machines | The same | 300,000 | `b99ac88f` | 2470319680 | 1,365,085 | 0 |
| Host | `chaos add-partition-kills --door all` | 30,000 | `1e30b6ab` | 287462905 | 9.0 million requests, 79 faults | 0 |
| Host | `chaos random --door all` | 30,000 | `1e30b6ab` | 304914464 | 2.2 million, 22 faults | 0 |
| Host | The same | 300,000 | `b99ac88f` | 98961057 | 35.2 million, at the full rate, 20 faults | 0 |
| Host | The same, after the last change to feedback, beside tests | 300,000 | `f4f670b0` | 523251334 | 17.1 million, 10 faults | 0 |
| Host | Fork kills, four splits | 20,000 | `90c8a71f` | 7101 | 2.6 million; the abort came too late | 0 |
| Host | The same | 30,000 | `f133c436` | 7102 | 4.7 million | 0 |
| Host | Fork kills, two splits | 300,000 | `b99ac88f` | 7103 | 25.5 million, at 274,000 | 0 |
| Host | `outside/run` | 10,000 | `1e30b6ab` | 1331161587 | 588,309 checks | 7,398, the recorder's; and **a process stopped** |
| Host | The same | 10,000 | `90c8a71f` | 3716698052 | 1,137,818 | 0 |
| Host | The same | 30,000 | `3bdf4e3f` | 600700583 | 1,427,347 | 0 |
| Host | The same | 300,000 | `f133c436` | 3208073828 | 1,238,213, beside 238,000 a second | 0 |

Two thirds or more of `outside`'s checks are now the firm's requests, so its totals cannot be compared with earlier ones. Its seed fixes the faults and one trader, not the other stories.

### Found in the product

**A matching process stopped while a twin moved to it**, in the start after a restore, with `NoSuchFileException` for a segment that existed. By the code, `Log.skipTo` raises the log's start
before its worker makes the file, and a reader's open fell in between. It is fixed, and `SegmentsTest` stages it.

**Every door together barely carries 300,000 a second after a split on 4-core machines.** FIX sessions, which were lost in 0.3.0, now last. But backlogs took a minute or more to
clear, and the three runs had a median result of 1.2 to 11.8 s, with the sender far behind its schedule. It is [open](open-findings.md).

The runbook said that a split finishes by itself once the members answer. That holds only once they are warm, as it now says.

### Found in the checks

Each was changed after it had failed. All four had a second review.

| The check | Was wrong because | Now |
|---|---|---|
| A stalled firm is never logged out, and hears of every order | It waited for silence before it confirmed, and a stalled session repeats its TestRequest | It waits for reports to stop |
| A timer is prompt | A fork starts timers again, as the runbook says | A split counts as a fault |
| No order expires early | It took the recorder's clock for the venue's. With one member's clock an hour ahead, the venue followed another, which was 30 ms ahead | It allows `--skew-us`, and also holds the venue's own time to the expiry |
| Changes to a pair are told once | The story drew the same fees twice running, which is no change | It counts changes |

### Changes to existing tests since 0.3.0

None hides a failure. The scenarios `giant-sweep` and `largest-calls` are as they were. These are stricter: `DegradationTest` and `chaos leaderless-partition` take either partition away and outlast the lease,
an illness in the simulator can again meet a member that is marked out, and `FixFailoverTest` has its 40 seeds again. These lose something for a reason:

- `SettlementMachineTest` lost the cases in which an order locks more than is free or a request is lost, and locked money may now be withdrawn or overspent as far as settlement can tell. Settlement
  [no longer sees those](settlement-sees-less.md), so only funds' own checks stop them as they happen. `PlantedFaultTest` shows that the audit finds an unpaid order and a lost entry afterwards.
- `BrakeTest` and `FloodTest` went with their mechanisms. `InboxTest` and `chaos flood` cover what replaced them.
- Until clients hear of a new partition, the simulator lets its stamps be half a second early.
- `LongWorkTest` lets ten large `fok` orders be on their way where it let three, and `GatheringTest` expects half as many messages. Both follow changes that the manual states.
- `chaos add-partition` no longer runs with small segments; `add-partition-kills` does. With warm-up on, most of the latter's kills come before the copying has begun.

## The check of release 0.7.0

A model that wrote none of the product [listed the new promises](../docs/promises.md#further-promises). It then ran a recorder and judge that share no code with it, and are not in this repository.
They have clients of every API, a book of their own, and a namespace for each process, with kills, pauses, cuts, wrong clocks and damaged disks.
For this release they learnt levels that are cut down, buying by amount, market history, faults of the order log, a rolling upgrade, and `stale`.
A request may end as `stale` only if it is matched over a second after its sending, or raced a halt, and must if that is over a second after its acknowledgement. Both bounds allow 0.1 s for clocks.

One host of 32 cores ran it all, at a load of 50 to 250, so the rates were low. Stops, fee classes, relisting, payouts through a witness, `overflow` and power loss were not judged.

| Run | Commit | Seed | Faults | Recorded requests | Result |
|---|---|---|---|---|---|
| One partition | `8ff3a9d6` | 72001 | 8 | 24,047 | Passed, once the judge knew FIX's report of a level that is cut down |
| Three partitions, and a restore | `8ff3a9d6` | 72002 | 7 | 12,092 | **[Every restore crashed](bugs/every-restore-crashed.md)** |
| The same | With that fix | 72002 | 12 | 32,109 | Only the missing `filled`, below |
| From 0.6.0's jars, back, forward and `finalize` | `8ff3a9d6` | 72003 | 17, and 33 restarts | 117,648 | One timer of 1 s fired while the recorder stood still for 1.7 s. The library of 0.6.0 gives no `short_lock` detail |
| A standby, and a planned switch | With the fix | 72004 | 13 | 29,874 | Only `filled` |
| 45 surplus connections | With the fix | 72005 | 13 | 32,752 | Only `filled`. The judge had also taken the audit's "found no violation, but is incomplete" for a violation |
| `chaos wrong-elections --partitions 2` | With the fix | 72006 | 445 elections | 302,249 | Passed, with 138 undos |
| Three partitions, mostly faults of leaders | With the fix | 72007 | 13 | 33,535 | Only `filled` |
| A split, and a restore | With the fix | 72008 | 15 | 37,799 | Only `filled` |
| One partition, market history and a restore | `b043aa5f` | 72009 | 10 | 33,898 | Passed |
| Three partitions, market history and a restore | `efa679bc` | 72010 | 9 | 26,467 | Only `filled` |
| One partition, and market history | `efa679bc` | 72011 | 14 | 33,280 | Only `filled` |

**The missing `filled`.** A buy by amount that bought nothing has none in the list of closed orders, where terms of zero mean that they are unknown. It [has been fixed](bugs/closed-buy-by-amount-lacked-filled.md).

## The second check of release 0.7.0

Another model that wrote none of the product repeated those runs, after funds' pipeline, the FIX store, elections and the uncross had changed. It wrote two more recorders from the manual, which are not in this repository either.

| Recorder | Clients | Judged |
|---|---|---|
| Orders | HTTP, WebSocket, FIX, a drop copy and `send` place stops, trailing stops, `oco`s and icebergs, and cancel and replace them. An operator changes fee classes, relists a pair, holds auctions and reverses trades | Every event against a book of its own, with a breaker and a firm; each fee and rebate against the rates at the order's acceptance; the ledger; final balances and locks; a deposit, a lock and an order's value that would overflow |
| Payouts | Ten clients withdraw, and send copies to every venue that runs, while `examples/custody.py` reads them all. One backup is restored beside the venue, and then beside its successor. Each venue has faults, and the witness goes away | Each confirmed payout is in the last ledger once, and custody pays it once; a superseded venue pays nothing new; epochs rise; the second restore needs `--supersede` |

Eight falsifications of their records were each found. The first book believes `stale`, `short_lock` and `pair_relisted`, and its orders have no expiry times and ample money.
One host of 32 cores ran it all, at a load of 20 to 180. `1a8ea01c` and `904479b3` have the same product code.

| Run | Commit | Seed | Faults | Checked | Result |
|---|---|---|---|---|---|
| One partition, and a restore | `a6f6d634` | 73001 | 9 | 21,505 requests | Passed |
| Three partitions, and a restore | `a6f6d634` | 73002 | 10 | 21,582 requests | A mass cancel and a timer, below |
| Payouts | `a6f6d634` | 73003 | 59 | 1,527 payouts, 1,147 of them booked again | Seven repeats, below |
| Orders, without icebergs | `a6f6d634` | 73004 | 18 | 20,529 steps of the books, with 2,185 triggers | Passed, but an order's overflow was not reached: its replace was rightly rejected |
| Power loss, with the witness on a disk of its own | `a6f6d634` | 73005 | 8 cuts | 73,548 fills | Passed |
| Orders, three partitions | Icebergs' branch | 73006 | 17 | 1,910 triggers, 1,579 parts of icebergs | Passed |
| From 0.6.0's jars, back, forward and `finalize` | `287435fb` | 73007 | 13, and 33 restarts | 96,715 requests | Passed |
| Payouts, two partitions, with a forced promotion while the live site is paused | `287435fb` | 73008 | 55 | 1,870 payouts | Passed |
| A standby, and a planned switch | `287435fb` | 73009 | 8 | 20,047 requests | Passed |
| 45 surplus connections, beside 32,000 requests a second | `287435fb` | 73010 | 9 | 12,106 requests | Passed |
| Three partitions, and a gateway that reads only some | `1a8ea01c` | 73011 | 15 | 21,506 requests | Passed |
| Power loss, two partitions, with a restore | `1a8ea01c` | 73012 | 6 cuts | 48,994 fills | Passed |
| Orders, one partition | `1a8ea01c` | 73013 | 18 | 2,042 triggers, 1,769 parts of icebergs | Passed |
| One partition, and a restore, beside 25,000 a second | `904479b3` | 73014 | 11 | 32,650 requests | Passed |
| Three partitions, and a restore | `904479b3` | 73002 | 13 | 48,994 requests | Passed |
| From 0.6.0's jars, back, forward and `finalize` | `904479b3` | 73015 | 14, and 33 restarts | 83,249 requests | Passed |
| Default settings, beside 124,000 a second, where 150,000 were offered | `904479b3` | 73016 | 8 | 12,498 requests | Passed |

Nothing was found in the product. Three findings were the checks'. The first two were changed after they had failed, the same records were judged again, and nobody else has reviewed that.

| The check | Was wrong because | Now |
|---|---|---|
| A mass cancel's removals precede whatever is sent after its acknowledgement | [Another partition's request may overtake it](../docs/partitions.md), and some did, within 0.7 s of a cut | That holds within its partition. Other partitions' requests count from its `done` |
| A venue gives no 200 for a withdrawal before its claim, or after its successor's | All seven were `repeated`, for payouts that the witness had, under the older epoch. The manual now says so | Only such repeats pass, and each must be in the last ledger once |
| A timer of 1 s does not fire | The starved recorder read nothing from that socket for 2.7 s | Unchanged |

With `-XX:ActiveProcessorCount=4`, which the recorder gives processes at low rates, none has a second thread. Runs 73010, 73014 and 73016 had those. Funds' spare thread hardly worked in the first, and was not watched in the others.

## The closing check of release 0.7.0

A third model that wrote none of the product ran those recorders on the frozen code, `ba7d9e0a9`. The lists and verdicts here are model-labelled.
The recorders gained TLS, a bucket as witness, gateways for each partition, and clients that give up their logons. One host of 32 cores ran it all: the first run alone, and the others at a load of 10 to 125.

**Nothing was lost, doubled or answered wrongly. One bug was found, and is open:** [a WebSocket's logon in a partition's outage outranks a later one](bugs/logon-in-an-outage-outranks-a-later-one.md).

| Run | Seed | Faults | Checked | Result |
|---|---|---|---|---|
| 300,000 a second offered, with default settings | 74011 | 18 | 34,126 requests, beside 18 million at 287,000 a second | Passed |
| One partition, TLS and a restore | 74012 | 13 | 20,101 requests | Passed |
| Three partitions, six gateways and a restore | 74013 | 11 | 26,227 requests | **Failed,** twice by that bug and by nothing else |
| Three partitions, with bad disks | 74022 | 10 | 26,066 requests | Passed |
| Three partitions, with three machines replaced | 74023 | 5 | 18,111 requests | Passed |
| A lost member healed onto the spare's machine, and bad disks | 74018 | 10 | 31,219 requests | Passed |
| A split, and a restore | 74019 | 17 | 30,261 requests | Passed |
| A standby, and a planned switch | 74014 | 9 | 22,690 requests | Passed. A `history` that began during the switch had not ended after 25 s |
| Payouts through SeaweedFS, which is paused now and then, and two restores | 74002 | 61 | 1,700 payouts, 392 of them booked again | Passed |
| Payouts through SeaweedFS, two partitions, a forced promotion and a restore | 74015 | 55 | 1,026 payouts | Passed |
| Stops, `oco`s, icebergs, fee classes and relisting | 74017 | 16 | 1,939 triggers, 1,734 parts of icebergs | Passed |
| Power loss | 74016 | 10 cuts | 98,210 fills | Passed |
| Power loss, two partitions, with a withdrawal, a backup and a restore | 74020 | 5 cuts | 48,872 fills | Passed |
| 23 staged cases, such as stalled gateways, slow readers, an aborted split and full disks | 74021 | | 228 checks | 22 passed. The other is below |

The first run has 20,000 accounts and 16 pairs, and not the brief's 2 million and 400. Its 18 million come through `send`, whose count of trades must be the ledger's. Only the recorded clients' requests are run again on the judge's book.

These ran only on `fe4bbca96`, which is earlier, and passed:

| Run | Seed | Faults | Checked |
|---|---|---|---|
| From 0.6.0's jars, back, forward and `finalize` | 74006 | 14, and 33 restarts | 99,914 requests |
| One partition, TLS and a restore | 74001 | 10 | 17,881 requests |
| Two partitions, a split and a restore | 74003 | 10 | 33,140 requests |
| 3,000 new TLS sockets at each port of a running and a paused gateway | 74004 | 6 | An open FIX session goes on, a new client gets in, and the sockets are released |

A run with three partitions and TLS (74005) was stopped unjudged, since the host was overloaded.

### Found in the checks

Nobody else has reviewed these.

| The check | Was wrong because | Now |
|---|---|---|
| A second restore of one backup opens with `--supersede` | On `fe4bbca96` it was declined as contradicted, as [the manual](../docs/payouts.md#after-a-restore) says it may be. Two withdrawals had waited in the old venue across its successor's claim, and ended as `superseded` | It then takes the manual's step, a restore with `--until`. The same seed reached that again. The judge is unchanged |
| While a partition is down, the others' new orders are refused | That was 0.6.0's rule, and they are now accepted | Unchanged, so four of the staged case's checks fail. A fifth shows the known issue of FIX Logons |

### The promises

The frozen list of 0.6.0's promises has 294. These runs checked 165 of them at least once. The manual of 0.7.0 adds these:

| Promise | Shown by |
|---|---|
| Two venues never both pay, and a restore forgets no payout | The payout runs |
| An absent partition stops only its own accounts, and a request that comes late is `stale` | The runs with several partitions, and the staged case |
| The new order types, fee classes, firms, relisting and market history follow their pages | The judges' books |
| One partition rolls from 0.6.0 and back, with its clients connected | The upgrade, though not on the frozen code |
| A logon that was given up closes nobody, and a later connection wins | 867 logons given up, and 345 late first frames. Two of the latter broke it |
| A FIX reset that is older than the last is `stale`, and changes nothing | 343 of them |
| A crowd's arrival does not silence a gateway | 3,000 sockets, and not 100,000 |
| Reads begin after a gap in the ledger, and a rebuild goes past one in the funds log | The three deleted cases of those known issues. One ran on `fe4bbca96` |
| A partition's Java clients keep to its gateways; a slow backup has no order refused; a busy log is archived once; a restarted gateway warms up | Not judged. Every process ran without its warm-up |

**No record of clients can show** that regenerated logs are the same bytes, or that money is conserved at every position of the ledger, which only `audit` sees. Nor can it show that a refusal had a cause, that keys take equal turns,
or how far settlement had come. Times and sizes, such as a failover in 30 ms or a shard's recovery in 15 s, need a quiet host and are [measured elsewhere](figures-0.7.0.md). A witness on NFS, a real site's loss and a drive that lies about a sync need other equipment.

**A record could show these, and none here did:** 90 promises about operators' commands, the archive and monitoring; the rights of `risk` and `transfer` keys; keys' rates and shares under an overload; giant requests;
faults beyond the design, with `force-recover`; FIX's resent MassQuotes and its dictionary; and `MarketFeed`.
