# Partitions that do not stall each other

**Decision: A, an order log.** It is chosen for isolation, and not for speed. On small machines B was not clearly ahead, and it is the larger change. At ten partitions A's worst median was 19 ms, against 26 for today's shape at the
same pace of links and 41 as released. At three it gains nothing, and on one host it costs about 1.4 ms. [The timings](#the-timings) are at the end.

Statements about today's code were checked in 0.5.0 (`c11d53da`). [Building it](#building-it) says what is built, and where that departs from this plan.

## The problem

Each of K funds partitions has its own replicated log, and every lane merges all K by stamp (`Merge`). A lane can apply a batch only once every other partition has committed a later stamp, which
`DEMAND` asks them to do. Three things follow.

- **One absent partition stops all matching.** With one of five cut off for 12 s, no account got a result. A shard cannot skip it on a timeout, since its twin may already have applied the batch that it would skip.
- **Each result waits for the slowest of K commits**, after its own.
- **Links grow as K × 82**, 41 lanes with two twins each. On small machines `Pacer` pays for them in latency: the median is 6 to 8 ms with one partition, 18 to 20 with five and 42 with ten ([the runs](scaling-out.md)).

Skipping is a choice, so it needs a quorum. Both designs therefore give the lanes one committed input.

## The two designs

```
A   gateway ─► partition (3 members, commit, ack) ─► order log (3 members, commit) ─► lanes
B   gateway ─► guest (2 copies, decides) ─► the one funds log (3 members, commit, ack) ─► lanes
```

| | A. An order log | B. One funds log, with guests |
|---|---|---|
| Commits before the ack; before matching | 1; 2 | 1, after a hop more; 1 |
| Through the one group | The slices | Whole batches in, and out again to a standby. FIX's session store too |
| While that group elects | Acks go on; results wait | Both wait |
| Machines | 3 K + 3 | 2 K + 1 |
| Logs to back up, fence and upgrade | K + 1 | 1 |
| What a partition's code must unlearn | That its stamps are the lanes' | Also that it stamps, commits and stores its own batches |
| Old folders | Their logs go on | Every group but the first is closed, and its state moves |

### B in short

Partition 0 stays inside the log's three members, since only its leader changes the venue. For each other partition the log's leader logs a *grant*: partition, holder, epoch. The holder applies the log up to
its grant, decides batches, and keeps them until they commit. The log takes only that epoch's next batch number, and grants again after a closed link or 120 ms of silence.

| Trap in B | Answer |
|---|---|
| A fenced guest has applied batches that never commit | It loads its state again, for seconds, while its standby serves alone |
| The log stamps at append, so `stampFloor` no longer covers sealed batches. `DisconnectTimers` would fire early, and `BatchKeeper.search` take a deposit twice | Both would count batches, and not stamps |
| One dead consumer pins everybody's log, which lasts 86 s at 6 million a second | Old entries are served from the archive, which so joins the critical path of recovery |
| A guest's snapshot must be fetched by a member that does not run it, for trimming and backups | A second kind of `Store` owner, whose log is another process's |
| Migration | Each old group but the first logs a closing entry. Old backups restore to the old shape, and then migrate, so the old shape's restore stays for ever |

## A in full

The order log is one more replicated group, with no accounts. It counts as part of funds. A venue of one partition has none, and runs exactly today's code.

1. Its leader follows each partition's **committed** entries, without their bodies, and appends one entry for each. It copies the slices without decoding them. Positions alone would not do, since a partition can die
   before the lanes have fetched its bytes.
2. The entry records its source's cursor, as a funds batch records its feedback. A new leader goes on from those, so no batch is ordered twice or skipped.
3. A partition trims only what the order log has committed. The lanes no longer pin it.
4. The lanes read only the order log.
5. An acknowledgement still follows the partition's own commit.

### One time line

An entry's stamp is `Stamp.next(previous entry, its batch's microseconds, its source)`. So **the order log has no clock**. It keeps a batch's own stamp unless that would go back, and keeps the source in the low byte, which
`Digests`, `EffectWriter` and the audit read. Write S for a batch's stamp in its partition, and O for its stamp in the order log. Results carry O. Two rules then hold:

- **O ≥ S.**
- **A batch takes only results with O < S.** That is today's `Feedback.isDue`. It keeps a deposed leader from taking its successor's results, and stays as it is. Today `DEMAND` lifts an idle partition's stamp past the others'.
  Instead, a leader that holds a result which is not due passes that stamp itself. That is off the path of orders.

So stamps are a Lamport clock over all logs. Everything up to one stamp is still a closed set, which is what backups, restores, `Salvage` and the audit rest on. One thing is new: a batch with S ≤ T may have O > T. It is then *unordered* at T.

What is lost is the converse. "The lanes have passed S" no longer means that they have the batch. Whoever needs that must use O, which a leader learns from *receipts*: a small lane of the order log that has each entry's S.

### Records

All are under `Rulebook.V0_6`, and appear only in venues of several partitions.

| Record | Where | Holds |
|---|---|---|
| An order entry | The order log, in `BatchWriter`'s layout | The source's slices; one cursor (source, bytes, chain); a body only for the next three |
| Receipt | Lane `lanes()` of each order entry | S |
| `AWAY`, `BACK` | An order entry of its own: the body, and a slice for each shard | The partition. `BACK` follows the last batch that was late |
| Source added | The body of the entry that orders a fork | The new partition, and the cursor at which its log starts |
| `LATE` | In front of a slice | O − S, in milliseconds, for a source that is away or over a second behind the others |
| `GUARD` | A slice for each shard, when an account's shortest timeout changes | The account, and that timeout or zero. Renewals are not logged |
| `HANDOVER` | Each slice of one batch of each old partition | Nothing. The lanes read no more of that log |
| Outcomes | Shards' logs | `too_late_to_match`, `pair_not_open`; a `Removal` for an absent partition |
| `Role.ORDER`, `Placement.orderMembers` | The cluster file; the venue | Three names |

The order machine's state is a few numbers for each source: its last S, whether it is away, and whether it has handed over. Its snapshot is those and the cursors.

### Traps

| Trap | Answer |
|---|---|
| **Reads.** `Barriers` waits until a shard's watermark reaches the barrier's S. A fill that was told before the read may have O > S, if another partition's clock is ahead | The barrier takes the O of its batch, from the receipt. That batch is ordered after all that was committed there when the read came. `requestWatermark` then only asks for a seal, since every batch is ordered. A read costs a commit more |
| **A deposit taken twice.** `BatchKeeper.search` reads the ledger through `stampFloor() + 1`, to get past a retirement. The retirement's O may be later | It reads through the O of the batch that holds it |
| **Cursors.** `ReadProgress` gives `stampFloor()` as the transfer lane's stamp, and `CursorHorizon` calls a client's cursor false if it is ahead of that | It gives the barrier's O. `FillsAllowed` stays right, since its floor is read after a barrier, and is past every result taken. `ReadPlaces` gives a place to start from, which becomes the last O heard of |
| **Tools.** `ToldStamp` and `ClusterSurvey.committedStamp` take the partitions' stamps, and `Inspector.demand` lifts idle ones | A told result is in the order log, so its members alone answer `ASK_LAST_STAMP`, and `trades` works while a partition is away. A told *transfer* may be unordered, so each partition that answers also gives its last S, and the tool waits for that receipt. Only tools still send `DEMAND` |
| **Listings.** Partition 1 accepts an order on a pair whose listing is committed in partition 0, and not ordered yet | A partition takes a version of the venue only once it has the receipt of partition 0's batch. Gateways may know earlier, which `VenueLag` already turns into `not_ready`. As a check, the order leader holds back a batch whose `PartitionDependencies.FIRST` it has not ordered; the first batches of a new venue wait in the same way |
| **An operator's "done".** A halt is done when every partition has committed it. Orders from before it may be ordered later | `VenueEcho` waits for the receipt. An absent partition counts as having taken it once `AWAY` is ordered, since all that it sends later is `LATE` |
| **Late orders.** An acknowledged order may be ordered an hour late | A shard ends a new order or a replace in a slice that is `LATE` by over a second, untraded, as `too_late_to_match`. Cancels, removals and transfers always apply. Shards also hold each order to its pair's state, which they already know, so a halt is exact, and the audit can check what it now has to leave in doubt. An order that was acknowledged while the *order log* was away is not late: its leader adds `LATE` only for a source that is away, or that is that far behind the others |
| **`valid_until`** is judged by funds, and a second's lateness could pass it | It is already so for a shard that restarts. The manual says that a request which was accepted in time stands |
| **`RESUME`.** Only the partition of an entry's stamp sends it (`EffectWriter`), so a dead one was thought to strand the others' requests | By reading, it does not. Any slice makes a shard go on, and the entry then has *that* slice's partition, which resumes in its turn. So each partition with a request in the queue has a chain of its own. Only the dead one's own sweep rests until the next slice, and nothing can trade past it. `AWAY` takes the low byte of a present partition, so that its work is resumed. The simulator must show both |
| **`couldServe`** and `NewPartitionMember` test that a log's last stamp has its own partition | They are for partitions. The order member has no such test, so it must not be a `Replica` with flags |
| **Splits.** A fork's 500 ms head start, and the marker in each slice, exist for the merge | The order leader opens the new source when it orders the fork, and the lanes never know. The head start goes, and with it most of the 571 ms pause. `SplitInFlight` counts results and needs no stamps. A split of a venue with one partition first adds the order group, and hands over |
| **Ownership in feedback.** A leader must not take results under an older listing than theirs | Unchanged: the fork is in its own log, and results are due only after a later commit |
| **Disk.** An absent partition pins the shards' logs and the ledger, which is back-pressure by design | Isolation lasts until `disk_full`: about 20 minutes at the peak with the default budget, by the estimate that this plan started from. Step 7 measures it, and `status` shows the time left |
| **Back-pressure.** The order log is slow or away while partitions go on acknowledging | A leader refuses new orders as `overloaded` beyond 32 MiB unordered, as it does for uncommitted bytes, and as `shard_unavailable` once the order group has had no leader for two timeouts. That is today's `isMatchingStalled`, with another cause |
| **One source's backlog.** A partition that returns has up to that much waiting | The order leader takes its sources in turn, by bytes |
| **Reads while the order log is away.** `ToldResults` lets them pass a stalled merge today | They wait, as for a dead shard. `ToldResults` and `LaneReaders` go |
| **Partition 0 is away** | The others trade. Operators' actions, replacing twins and the fee account wait |
| **FIX sessions** are stored by their name (`RemoteSessionStore.partitionOf`), so healthy accounts would lose theirs | A new session is stored in the partition of its key's first account. An old one stays where it is until its next sequence reset. Logon asks only the partitions of its accounts |
| **The order log loses two members** | Its entries are choices, and cannot be made again. `Salvage` treats it as a damaged partition: it keeps the survivor's log, and cuts all others at its last stamp. Unordered batches within the cut are ordered afresh, as `LATE` |

### Stranded orders

While a partition is away its resting orders trade, its owners cannot cancel, and its timers cannot fire. Today they are safe only because nothing trades.

The order leader logs `AWAY` when a source has had no leader, or has not answered a probe with a commit, for two failure timeouts. From then on, in each shard:

- An order of a guarded account of that partition is due at `AWAY`'s time plus its `GUARD` timeout, and its quotes are due at once.
- Due orders end as expired ones do (`Expiries`): a request first clears those in its way, and the rest go a few in each entry, within `WorkBudget`. So none trades after that time, and nobody waits for a scan of the books.
- Other orders rest. Their owners chose that, and their money is locked.

When the partition returns it takes those results like any others. It also fires every timer whose timeout has passed since `AWAY`, which it reads in the receipts. Starting them afresh, as after an election, would tell a client
that its timer still runs when its orders have gone.

| Not chosen | Why |
|---|---|
| Ending all of its orders | A failover that takes 300 ms too long would empty a tenth of every book, with orders that have held their place for weeks |
| A flag on each order | A timer also guards orders that were placed before it started |
| Pausing its orders, to rest again later | A second kind of book, and priority that market data cannot explain |

After a cold start a leader logs no `AWAY` until it has heard from every source, or for 30 s. Otherwise each restart would end the guarded orders of whichever partition elects last. Nothing is ordered meanwhile, so nothing trades unguarded.

### Backups, restores, the audit and the standby

- **Backup.** It takes a stamp T that the order log and every partition have committed, and all logs up to T. Unordered batches are in it, and are ordered after a restore.
- **Restore.** The archives end at different times. Take the longest prefix of the order log whose cursors every partition's archive covers; let T be its last stamp. Keep each partition up to its first batch that relies on a result after T. `PartitionDependencies.ALL` says that already.
- **Audit.** It cuts each partition before its first batch with slices that is unordered at T, so `InFlight` learns nothing new. It gains one check: each order entry equals its source's slices, and the cursors have no gap.
- **The standby** follows K + 1 logs, and is promoted at the cut that a restore would take.

### Old folders

Logs are never rewritten, and a lane's snapshot may be older than the switch. So the switch is in the logs, and the merge stays, only to read what came before.

1. Opening a folder with several partitions adds three order members to the cluster file, on the hosts of partition 0's members. An operator may move them later. Their log begins with one entry, the same on all three.
2. Each partition's first batch under `V0_6` has `HANDOVER` in every slice, and nothing else for the lanes. It records no later stamp for them.
3. A lane merges as today. At a source's `HANDOVER` it drops that source. When none is left, it opens the order log at its start. This needs no `DEMAND`: a source that has handed over holds nobody up, and each does so at once.
4. The order leader reads each source from where the source's leader says that its `HANDOVER` ends. It orders nothing until it has all K, and its first stamp is above them all. That is the cold start's wait.
5. A partition keeps the lanes' pins until every twin's fallback snapshot is past the handover.

Unequal tails need nothing: they commit or are dropped before the `HANDOVER`. A kill at any step repeats it. A backup of an earlier release is restored as today, and then opened in this way, so no code for the old shape runs live.
A split that is pending is finished or called off by 0.5.0 first; opening refuses it, and says so.

## The build plan

Each step lands by itself. Until step 6 only the simulator and tests can make an order group, so users reach nothing half built.

| Step | What | Shown by |
|---|---|---|
| 1 | Split `Replica` into what any member of a replicated log does and what a funds partition adds. `LogPlayer`, `VenuePublisher` and `VenuePlanner` are out already. The hand-over, the archive, the fence and `FailureDetector` are still to be shared | The existing tests |
| 2 | `Role.ORDER`; the order member, its machine and `Orderer`; the stream of slices without bodies; pins; `Wiring` | The simulator, with failovers of the order leader. Planted bugs: a doubled batch, a skipped one |
| 3 | Receipts: `Barriers`, `BatchKeeper`, `ReadProgress`, `VenueEcho`, taking a venue, passing a result's stamp, back-pressure | The simulator with wrong clocks. Planted: a barrier on S |
| 4 | `ToldStamp`, `ClusterSurvey`, the audit; backup, restore, `Salvage` | System tests, with a partition that is behind at the cut |
| 5 | `LATE`, `GUARD`, `AWAY` in the order leader and the shards; the outcomes in every API and in the checker | The simulator: no guarded order trades after its time. `ReferenceShard` |
| 6 | `HANDOVER`; splits; `init` and opening make the group. Delete `DEMAND` between partitions, the head start, `ToldResults`, `LaneReaders` and `MARK_NANOS` | Every release's folders and backups, with a kill at each step |
| 7 | FIX sessions by account; `chaos lose-partition` and `lose-zone`; leaders spread over zones; the pace of links | The promise check, and timings on separate machines |

Steps 3 and 4 can go side by side, and 5 beside both. The prototype's `Orderer`, `Receipts` and its changes to `Barriers` and `Wiring` are a start for steps 2 and 3.

Leaders crowd into one zone because `Election` breaks a tie by the lowest index, and `init` gives every partition its zones in the same order. Rotate the tie by the partition's number; all three members must agree on it.

## The question for separate machines

Written before any was borrowed. Loopback is never paced, and a packet there costs a fraction of what it does between small machines. So one host shows what the second commit costs, and cannot show what the redesign is meant to gain.

**On machines of 4 cores, whose links must be paced, does one committed input lower the result's latency at three partitions and at ten, and is B clearly ahead of A?**

The smallest cluster that answers it has one machine for each process of ten partitions, since processes that share a machine do not pace the links between them: 33 for funds, 10 gateways, 10 for matching, 2 for settlement, 10 generators and
a checker. Three partitions use 25 of the same machines, and the others are let go first.

## The prototypes

Both are on top of 0.5.0, and neither is in the tree. `--set shape=0`, `1` or `2` picks today's merge, A or B in the second commit, and its `verify/shapes/time-shape` runs them.

| | Commit | Lines | What it is |
|---|---|---|---|
| A | `f2165889` | 630 | The order group on the real consensus, with receipts for reads, pins and trimming. No late orders, `AWAY`, splits, backups or archive of the order log |
| B | `2c8d53b6` | 90 more | A partition's leader submits whole, uncommitted batches to that group, and answers once it has them. No grants or fence. Its own followers, fed every 8 ms, stand in for the standby |

So B is an estimate. Its central group does not feed standbys or run partition 0, which flatters it. Its guests still write and copy a log, which does not.

## The timings

Each figure is p50 / p99 in ms, the worst of each over three runs that alternated, with the default traffic and new seeds. Every run that finished was checked to the end, audit included, with no violation and no refusal.

### One idle host of 32 cores

600,000 a second, 200,000 accounts, 6 s after 10 s of warm-up, with no polling and no warm-up at the start.

| Partitions | | Today | A | B |
|---|---|---|---|---|
| 3 | Ack | 2.8 / 12 | 3.4 / 16 | 2.2 / 7.9 |
| 3 | Result | 4.7 / 59 | 6.2 / 40 | **2.5 / 9.1** |
| 10 | Result | 40 / 108 | 35 / 124 | 13 / 53, in one run of three |

B is clearly ahead here: one commit, and four groups' syncs no longer queue on one disk. With ten partitions the host was saturated. B's other two runs there gave no figures within 100 s, and the cause was not found. A change of leader, which
its prototype cannot survive, is the guess.

### Separate machines

Virtual machines of 4 cores with TLS, about 2 ms apart there and back, through a tunnel that uses their cores. Their speeds vary up to twofold. 2 million accounts, 12 s after 14 s of warm-up, which is too short for a headline.
`failure_timeout_ms` and `slow_margin_ms` were 1,000 for all shapes, and no leader changed. Funds paced its links as for one partition, and the rest as for two. It took 162 core-hours.

| Partitions, rate | | Today | A | B |
|---|---|---|---|---|
| 3, 1 M/s | Ack | 9.4 / 49 | 13.1 / 53 | 13.4 / 36 |
| | Result | 19.8 / 73 | 20.3 / 65 | 17.5 / 52 |
| | Each run's result | 19.8 / 73; 14.2 / 35; 14.9 / 52 | 16.9 / 45; 20.3 / 65; 16.1 / 54 | 15.2 / 52; 13.6 / 33; 17.5 / 43 |
| 10, 2 M/s | Ack | 12.5 / 41 | 11.0 / 67 | 17.4 / 116 |
| | Result | 25.9 / 63 | **19.2** / 80 | 20.0 / 117 |
| | Each run's result | 22.5 / 63; 25.9 / 58; 23.4 / 58 | 18.1 / 37; 19.2 / 80; 18.9 / 49 | 14.4 / 45; 20.0 / 117; 19.5 / 67 |
| | TCP segments a second into a matching machine; a funds leader | 40,000; 40,000 | 17,000; 25,000 | 16,000; 19,000 |
| | A matching machine's cores in use, at the median | 54 to 61% | 34 to 50% | 37 to 49% |
| | The central leader: segments out; cores in use | | 78,000; 56 to 66% | 100,000; 57 to 62% |

The seeds, run by run. With three: today 418014283, 389739895, 296325856; A 50467139, 907440772, 384094718; B 459895673, 188898345, 378536110. With ten: today 123757603, 978301721, 924269000; A 608883592, 760631506, 916029519;
B 802454118, 517763901, 296256905.

At three partitions the shapes lie within each other's spread. At ten, only A's lower median against today's is outside it. No difference in a p99 is.

**The pace of links matters more than the shape.** With ten partitions, in single runs:

| Funds; the rest are paced as for | Today | A |
|---|---|---|
| 10; 10, as released | 41.1 / 76, checked | Not run |
| 1; 10 | Not run | 28.9 / 57, unchecked |
| 2; 2 | 20.4 / 59, unchecked | Not run |
| 1; 2 | 22.5 to 25.9 | 18.1 to 19.2 |

`Pacer.paceFor` was set for 6 million a second, where the full pace [collapsed](scaling-out.md). At 2 million it doubles the median for nothing. It should follow a process's load, and not the number of partitions.

### Isolation

Three partitions on one crowded host, at 30,000 a second, checked, one run each. All three members of one partition were paused for 10 s.

| | Today | A |
|---|---|---|
| Results a second meanwhile | 0 | 20,800, which is the other two partitions' share |
| The longest gap that ended meanwhile | None ended | 60 ms |

Later in A's run the order log's leader was killed. The longest gap was 199 ms, and nothing was doubled or lost.

## Why A

- Isolation is the requirement, and both give it.
- Where several partitions are used, on separate machines, B's median was 14% better with three and no better with ten. Its acknowledgement was no faster, and slower with ten.
- B's clear lead is on one host, where one partition is the better layout, and pays nothing under either design.
- A keeps each partition's log, stamps, snapshots and failover as they are. B changes all four, and old folders with them.

**What it costs:** three machines more, a commit more before each result and each read, and a central leader that was already over half busy at 2 million a second. Its highest rate was not measured. If it limits the rate,
pace its sources' links first, since its work is packets.

### Wrong guesses

- That the links' number was most of the 42 ms. Most of it was the pace chosen for them.
- That one committed input would bring ten partitions near one's 6 to 8 ms. Each matching process still writes to every gateway and every funds leader, and neither design changes that.
- That new stamps would break `Feedback.isDue`. A leader need only pass a waiting result's stamp.
- That a dead partition's missing `RESUME` strands others' requests. By reading, it does not.

## A pace that follows the load

The question, written before any machine was borrowed: **with ten partitions on machines of 4 cores, does a pace that slows only as a process's loop gets busy lower the median at 2 million a second, and still carry 4 million?**
Loopback is never paced, so one host cannot say. It takes a machine for each of the 52 processes, 10 generators and a checker.

**It is not answered.** The machines were borrowed before the way to give them the build had been tried, and went back unused, after about 15 core-hours.

So the change rests on the timings above alone. A process whose loop uses under 60% of a core writes as for two partitions, which gave 20 ms where the released pace gave 41.
From there to 85% it slows to the released pace, which carried 6 million a second. The number of partitions now sets only that slowest pace, so a venue of one is unchanged.
The two thresholds are guesses. A process judges by its own load, and the one that its packets burden is the reader, so the highest rate must be timed again.

## Building it

All of it is in 0.6.0. [Three zones](three-zones.md) has its timings.

| The plan | What was built | Why |
|---|---|---|
| `Role.ORDER` | Funds members whose partition is `ClusterSpec.ORDER` | Replacing a member, leases, readiness and the fence then work unchanged |
| Receipts in a lane | A message from the order log's leader | A receipt states what has committed, so it needs no stream, cursor or pin |
| New venues start on the order log | Every venue hands over, a new one just after its first entry | One path, which every simulation takes. The venue records nothing: a lane's snapshot has cursors that say "handed over" |
| Lanes keep their pins until they are past the handover | The order log pins a partition at zero until every twin's pin on the order log has moved | A partition has one consumer |
| Tools write the order log's first entry | Only `init` does. Otherwise its members do, while partition 0's leader says that it has not handed over | A new host gets no data, and an upgraded one has no tool run for it |
| A pending split is refused | A handover says how many logs the lanes merge, and the first fork is itself a handover | No state in between needs a rule |
| `GUARD` goes to every shard, which ends orders as they are met | It goes to the order log, which names the due accounts. A shard then searches its books once | No order pays for it, and market data shows no order that cannot trade |
| `AWAY` after two failure timeouts, and a wait after a cold start | After a second, and no wait | A failover never reaches it, and after a cold start the timers would fire anyway |
| New outcomes | The existing `stale` and `disconnect` | Every API already has them |
| An absent partition's quotes end at once | They end with a timer, as orders do | One rule for both |
| Shards hold orders to the pair's state | Built: such an order ends as `stale`, and the audit is exact for a halt | It keeps its 2 s for a freeze, and for trades of earlier releases |
| Operators' commands and ledger reads pass an absent partition | A pair's state, reference and shard, a freeze and ledger reads do | Keys, listings, fees and the venue's halt still wait for every partition |
| Rotating the election's tie | A leader hands over once its zone has had two more leaders than another for 10 s | A tie is broken only once, and a lost zone would stay without leaders |

The first simulations passed 118 seeds of 120. In both others the simulator had damaged all three disks of an order group that it did not yet count. Real processes found more:

- **The records for the order log broke `history` and `inspect`**, which read every lane of a batch. That slice now begins with a byte that makes other readers find it empty.
- **The audit needs a partition's snapshot from before its last ordered batch.** Having every survey lift the stamps gave a quiet venue new entries, so new snapshots, which overtook the audit. It now cuts at the order log's end and writes nothing.
- **A `sync` asked every partition**, so a FIX session of healthy accounts got no answer to a TestRequest. While its gateway lacks something, a client now asks only the partitions of its accounts.

Wrong guess: that a restore is whole only up to the shortest partition's archive. With isolation, a partition that was away for an hour would have cost the others that hour. It is whole as far as the archives have the order log's batches.
