# Journal

Why Kestrel is as it is: each problem, the options tried, and the wrong guesses. An entry describes the code of its day, and the [manual](../README.md#manual) that of today.

## The shape

| Entry | Question |
|---|---|
| [Prior art](prior-art.md) | What was learnt from LMAX and other sequencer exchanges? |
| [Twins](twins.md) | Why do shards and settlement have two copies and no consensus? |
| [Effects, not commands](effects-not-commands.md) | Why does funds log what it decided? |
| [The replicated log](replicated-log.md) | Why not a Raft library? |
| [Rejoining](rejoining.md) | Who may take a member back from maintenance, and who may stop? |
| [A learner, and the standby's lease](learner-and-lease.md) | How can a second site follow, and take over safely? |
| [The standby site](standby.md) | How does a standby become the venue, in under a second or without the first site? |
| [Replaced machines](replaced-machines.md) | What keeps a machine that was given up from counting again? |
| [Incarnations](incarnations.md) | How are two machines at one member's address told apart? |
| [Two sites, 60 ms apart](two-sites-measured.md) | What does a distant standby cost, and is its list of losses exact when the live site loses power? |
| [Healing](healing.md) | How does a spare take a destroyed funds machine's place? |
| [Snapshots](snapshots.md) | How is state saved without a stop? |
| [Funds](funds.md), [the order book](order-book.md), [settlement and the audit](settlement-and-audit.md) | How is each service built? |
| [Time](time.md) | Whose clock counts? |
| [Bounded work](bounded-work.md) | What stops one request from stalling the venue? |
| [Crowds](crowds.md) | How does a gateway take in thousands of clients at once, and hand them over? |
| [What HTTP, WebSockets and a crowd cost](web-cost.md) | Where does a gateway's time go for them, and what do they cost the funds leader? |
| [A gateway's threads](fair-turns.md) | How do sessions share a saturated gateway, how does it use its cores, and who moves when its neighbour comes back? |
| [A crowd's collapse](crowd-collapse.md) | Why did thousands of TLS connections never get back in, and what lets them? |
| [Dedicated gateways](dedicated-gateways.md) | How can a client list every gateway without making each read every partition? |
| [Expiry at the fill](expiry-at-the-fill.md) | Where can no order type pass the check by? |
| [An absent partition's timers](absent-timers.md), [standing in for it](standing-in-for-a-partition.md) | Who knows that a timer has fired, and who keeps its limits and expiries? |
| [A key's share of a cascade](shares-of-a-cascade.md) | How do one key's stops not hold up a shard? |
| [Overload](overload.md) | Who waits when too much arrives? |
| [A backlog waits at its sender](backlog-at-the-sender.md) | How does an overload end with its cause, and a leader's queue stay short? |
| [Stalls and crashes](stalls-and-crashes.md) | Why were ordinary orders paced, and what do requests wait behind in a crash? |
| [A crash, wave by wave](crash-waves.md) | Why was the first wave the worst, and what limits the others? |
| [Busy shards](busy-shards.md) | How does a sweep or an uncross not hold up other shards, and what is left of a crash's wait? |
| [Sick machines](sick-machines.md) | How is a slow machine passed over? |
| [The way through the order log](order-log-path.md) | What does a result wait for with several partitions, and what would shorten that? |
| [One cadence for batches](batch-cadence.md) | Where should a request wait when packets are dear? |
| [The failure detector](failure-detector.md) | How soon can a silent leader be suspected, and how is a vote made quick? |
| [Silent replicas](silent-replicas.md) | What is the floor for each kind of silent failure, and how do streams come near it? |
| [Failover](failover.md) | Where did it still lose time: at 1,000 machines, with a member out, after a kill? |
| [Free returns](free-returns.md) | Why did a process that came back hold up the others, and what is left of a failure's gap? |
| [Undo](undo.md) | How does a deposed leader take back what did not commit, and what does that cost each request? |
| [The step of the rules](rules-step.md) | How do rules change while old logs still replay? |

## Clients

| Entry | Question |
|---|---|
| [Gateways](gateway.md), [HTTP](http.md), [FIX](fix.md), [market data](market-data.md) | How does each work with no state in the gateway? |
| [Market data for Java](java-market-data.md) | Why does it come over a WebSocket? |
| [One identity for a request](one-identity.md) | What may a retry do, if funds cannot know what was sent first? |
| [Orders' names](order-names.md) | What must a FIX session remember, and what can the core's events carry? |
| [Fast FIX and WebSocket](fast-text-apis.md) | What keeps them from 300,000 a second within 10 ms? |
| [A flat FIX session, and a shorter store](flat-fix-session.md) | What did a FIX request cost its gateway and the disk, and what is left? |
| [What a named request costs funds](named-requests-in-funds.md) | Which cache misses did the rig hide, how short can the log be, and why are snapshots still whole? |
| [FIX at the peak](fix-at-the-peak.md) | Where do a FIX request's time and bytes go, and what keeps its p99 over 10 ms? |
| [FIX without objects](fix-without-objects.md) | What does a request cost a FIX thread, and how near its floor can that come? |
| [Timers with generations](timer-generations.md) | How can no copy of a call, and no wait, make cancel on disconnect go wrong? |
| [An extensible format](extensible-format.md), [the active version](active-version.md) | How is a field or a record added, and how can the old release come back after an upgrade? |
| [Controls](controls.md), [receipts](receipts.md), [flat receipts](flat-receipts.md) | What do mass cancels, timers and safe repeats cost? |
| [Gaps](gaps.md), [a client's own books](own-books.md) | How does a client learn all that changed its balances? |
| [Price protection](price-protection.md) | Where is the collar applied, and which fees are refused? |
| [Auctions](auctions.md), [the breaker](breaker.md) | How does a shard do a step of a million trades that no request asks for, and know a minute's highest and lowest trade? |
| [Fee classes](fee-classes.md) | How does a shard know an order's rates and firm? |
| [Relisting](relisting.md) | How can a tick change, when every stored price is a count of ticks? |
| [Stops](stops.md) | How can a cascade be bounded, and cost other orders nothing? |
| [The feed, order by order](order-by-order.md) | What names a resting order in public? |
| [Quotes](quotes.md) | How can a ladder of 20 levels cost little more than one order, and be pulled in the middle of a sweep? |
| [One cancels the other](one-cancels-the-other.md) | How can one order be on the book and among the stops, and every reader know both? |
| [Trailing stops](trailing-stops.md) | How can one trade move 100,000 stop prices in a logarithm? |
| [Icebergs](icebergs.md) | How does each next part get a public id, and what do feeds and a `fok` see? |
| [Judging stops](judging-stops.md) | Do stops follow their written rules, and how does the checker place a fill that nobody asked for? |
| [Judging auctions](judging-auctions.md) | How does the checker re-run an uncross and a trip, when no client asked for them and each piece has its own time? |
| [An order's totals](order-totals.md) | Who knows what an order has filled, once its id is used again? |
| [Custody](custody.md) | How does a reference hold for good? |
| [Trust](trust.md) | What do a gateway and funds take on trust? |

## Operating

| Entry | Question |
|---|---|
| [Operators' actions](operators-and-history.md) | How are they logged, and the ledger searched? |
| [The payout log](payout-log.md), and before it [fencing an old history](fencing-an-old-history.md) | What stops the old cluster after a restore, and keeps its payouts? |
| [Mending the payout log](mending-the-payout-log.md) | How does a venue notice that its witness has lost a record, and put it back? |
| [Stopping without partition 0](stopping-without-partition-0.md) | Who takes a halt, a freeze or a revocation while the partition that decides them is away? |
| [Backups without logs](backups-without-logs.md) | How does a backup cost what the state does, whatever the rate or lag? |
| [A merged index](merged-index.md) | How does a read stay short as the ledger ages? |
| [Changing a cluster](changing-a-cluster.md) | How does a running cluster grow, or get rescued? |
| [A partition without a stop](live-split.md), [a hot pair](hot-pair.md) | How is room made while trading goes on? |
| [A restore without a partition](restore-without-a-partition.md) | Where does a lost partition's tail come from? |
| [Histories](histories.md) | What does a restore mean for clients? |
| [One archiver](one-archiver.md) | How long are requests kept, and why not a larger S3 client? |
| [Hosts](hosts.md), [the runtime](runtime.md) | What is asked of the machine and the JVM? |
| [Monitoring](monitoring.md), [commands](commands.md) | How are metrics, the console and the commands built? |

## Speed

| Entry | Question |
|---|---|
| [Figures of 0.7.0](figures-0.7.0.md), [of 0.6.0](figures-0.6.0.md), [of 0.4.0](figures-0.4.0.md), [of 0.3.0](figures-0.3.0.md), [of 0.2.0 and before](figures-0.2.0.md) | Which targets were met, and in which runs? |
| What the fixes for [0.5.0](cost-of-0.5.0.md) and [0.6.0](cost-of-0.6.0.md) cost | Did they slow the venue down? |
| [The baseline](baseline.md), [its comparison](baseline-comparison.md), [the peers](peers.md) | What are the figures compared with? |
| [Generating load](load.md) | How is a cluster timed without hiding its stalls? |
| [Latency on one host](one-host-latency.md), [bursts](bursts.md), [cores](cores.md), [syncs](syncs.md) | Where does the latency go? |
| [The highest rate](rate.md), [the state machines](state-machine-speed.md), [levels in pages](level-pages.md), [the book](fast-book.md), [flat tables](flat-tables.md), [tables outside the heap](off-heap-tables.md), [threads in funds](funds-threads.md), [the cost of funds](funds-cost.md), [one partition](one-partition.md) and [after it](matching-threads.md) | What limits the rate? |
| [Settlement sees less](settlement-sees-less.md) | How does one thread settle for millions of requests a second? |
| [Warming up](warm-up.md) | How is the first order as fast as the rest? |
| [Lean loops](lean-loops.md) | What does a turn cost, and which packets and wake-ups can go? |
| [Sharing a disk](sharing-a-disk.md) | How does background work keep out of the funds log's way, across processes, with no endless backlog? |
| [Every hop, and the disk's tail](hops-and-the-disk.md) | Where does a request's time go, and what holds up a sync? |
| [Shared memory, and loops that stay awake](shared-memory-links.md) | What do hops on one host cost, and is there a quicker way to sync? |
| [Waits on one host](one-host-waits.md) | Where do the typical request and the slowest wait, and does the order of a turn matter? |
| [The cost of the path](path-cost.md) | What do gateways, links, matching and the generator cost, and why are batches spaced again? |
| [Small machines](small-machines.md), [scaling out](scaling-out.md) | What changes on a real network, and what do more machines buy? |
| [Partitions](partitions.md), [three zones](three-zones.md) | How can an absent partition hold up only its own accounts, and what happens at 2 million a second? |
| [Where the time goes](where-the-time-goes.md) | At full size on separate machines, what does each hop take, and what are the machines doing? |
| [Figures on the way to 0.8.0](figures-0.8.0.md) | How does it compare with 0.7.0 on one idle host, and what stands in the way? |
| [Where the time goes through FIX](where-the-time-goes-through-fix.md) | What keeps FIX, all APIs and a crowd from the peak on the manual's machines? |
| [A generator that is not the limit](sound-generator.md) | How do bench's clients wait, what do they cost, and which gains are theirs? |
| [Recovery](recovery.md), [what a restart costs](restart-cost.md), [long runs](long-runs.md) | How fast is a restart, and does anything grow? |

## Checking

| Entry | Question |
|---|---|
| [The checker](checker.md), [spreading it over machines](spread-checker.md), [checking from outside](outside-check.md) | How are clients' records judged? |
| [Judging fee classes, firms and relisting](judging-terms.md) | How are terms checked that change while orders are on their way? |
| [Judging quotes](judging-quotes.md) | How are ladders and the makers' protection checked? |
| [Rolling upgrades](rolling-upgrades.md), [changing credentials](changing-credentials.md) | How is an upgrade tested before its release exists, and what else changes with no stop? |
| [Backups in the archive](backups-in-the-archive.md) | How do a backup, a restore and a start stay short, and how is a lost shard rebuilt? |
| [The record of orders](record-of-orders.md) | Are old results kept, or made again? |
| [The model](model.md), [planted bugs](planted-bugs.md) | Do the checks catch what they should? |
| Bugs found by [the simulator](bugs-simulator.md), by [chaos](bugs-chaos.md), on [separate machines](bugs-machines.md) | What was wrong? |
| [Bugs mended since 0.4.0](bugs), one file each; [the tests that changed for 0.5.0](changed-tests-0.5.0.md) | Who found each, why did it happen, and which test shows it? |
| [Tests that fail by chance](chance-failures.md) | How were they found, and why is the build no shorter? |
| The tests that changed for [0.6.0](changed-tests-0.6.0.md), [0.7.0](changed-tests-0.7.0.md) and [0.8.0](changed-tests-0.8.0.md) | Is each as strict as before? |
| [The testers of 0.8.0](testers-0.8.0.md) | What did they try and find, and where are their scripts? |
| [The old bugs' scripts, run again](old-bugs-rerun.md) | Has any fix been lost? |
| [A shorter manual](manual.md) | What was cut, and what was moved? |
| [The known faults, tried again](retried-0.4.0.md) | Do the old inputs, planted bugs and old folders give the right answers on 0.4.0? |
| [The checks of release 0.5.0](release-0.5.0.md) | Which ran, on which commit, and with what result? |
| [The closing seeds and planted bugs of release 0.7.0](closing-check-0.7.0.md) | Which fresh seeds failed, whose fault was each, and is every planted bug still caught? |
| [Readable code](readable-code.md) | Where do old formats, tests and shared logic live, and what was left as it is? |
| [Unreleased work](unreleased-work.md) | How did stops, fee classes and the order log join 0.6.0, and what stayed in the history? |
| [Buying by amount](buying-by-amount.md) | How does an order with no quantity pass through every reader, and why does a short level shrink? |
| [Market history](market-history.md) | How does a page of candles take milliseconds, whatever the ledger's size, when any old trade can be reversed? |
| [A quicker uncross](quick-uncross.md) | Where did the seconds of an uncross of a million orders go? |
| [Assumptions](assumptions.md) | What does the code rely on in others? |
| [Open findings](open-findings.md) | What is not explained yet? |
