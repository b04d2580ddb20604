package kestrel.audit;

import static kestrel.pipeline.spec.ServiceNames.SETTLEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Transfer;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetAside;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.replication.FeedbackCursors;
import kestrel.settlement.SettlementMachine;
import kestrel.state.DerivedMachine;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Each test plants one fault in the evidence from a sound, untrimmed cluster, and expects the audit to name it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlantedFaultTest {
    private static final int SHARDS = TestVenue.LISTING.shards();
    /** A replay reads each copy apart, and the ledger's own check reads from any. */
    private static final Predicate<List<ClusterSurvey.Copy>> EACH_COPY = copies -> copies.size() == 1;

    private TestVenue venue;
    private RemoteCluster cluster;

    @BeforeAll
    void trade(@TempDir Path path) {
        venue = new TestVenue(path, Tuning.DEFAULT.with(Setting.SNAPSHOT_INTERVAL_MS, 100));
        for (int round = 0; round < 10; round++) {
            venue.send(100);
            venue.drain();
        }
        cluster = new RemoteCluster(venue.folder.spec());
        TestVenue.awaitRest(cluster);
    }

    @AfterAll
    void stop() {
        cluster.close();
        venue.close();
    }

    @Test
    void aStopThatWasOpenBeforeAFreezeMayTradeUntilItsCancelComes() {
        Doctored evidence = ledger(log -> {
            log.add(2, operations(log.get(1), new SetFrozen(2, true), new SetFrozen(4, true)));
            log.stream()
                    .filter(entry -> new Decoder().wrap(entry.payload()).count() < SHARDS)
                    .forEach(entry -> rewrite(entry.payload(), true, trade -> trade.takerWasStop = true));
        });

        assertThat(Audit.run(evidence, Replay.Reach.OLDEST).violations())
                .noneMatch(found -> found.endsWith("was made by a frozen account"));
    }

    @Test
    void withoutAFaultTheAuditPassesFromEitherEnd() {
        for (Replay.Reach reach : Replay.Reach.values()) {
            AuditReport report = Audit.run(new Doctored(cluster), reach);

            assertThat(report.violations()).isEmpty();
            assertThat(report.doubtful()).isZero();
            assertThat(report.copies()).isEqualTo(17);
            assertThat(report.transfers()).isEqualTo(3L * TestVenue.ACCOUNTS);
            assertThat(List.of(report.trades(), report.openOrders(), report.snapshots()))
                    .allMatch(count -> count > 5);
        }
    }

    @Test
    void oneCopyOfALogDiffers() {
        Predicate<List<ClusterSurvey.Copy>> oneMember =
                EACH_COPY.and(copies -> copies.getFirst().process().equals("funds-1"));

        assertFinds(
                new Doctored(cluster)
                        .log("funds-0", oneMember, log -> log.get(3).payload().u8(0)),
                "funds-0: the copies on .* differ at position .*");
    }

    @Test
    void bothTwinsHoldBytesThatTheirInputDoesNotGive() {
        assertFinds(
                new Doctored(cluster)
                        .log("shard-1", EACH_COPY, log -> log.get(2).payload().u8(0)),
                "shard-1: a replay regenerates other bytes .*");
    }

    @Test
    void aLogEndsWithAnEntryFromNowhere() {
        assertFinds(
                new Doctored(cluster).log(SETTLEMENT, EACH_COPY, log -> log.add(log.getLast())),
                "settlement: the log holds an entry .* that a replay does not regenerate");
    }

    @Test
    void aShardsLogLacksAnEntry() {
        assertFinds(
                new Doctored(cluster).log("shard-0", EACH_COPY.negate(), log -> log.remove(1)),
                "settlement: .*(pair_seq|regenerates).*");
    }

    @Test
    void noServicesStateIsInMemoryTwice() {
        Map<String, WeakReference<Object>> lastLoaded = new ConcurrentHashMap<>();
        List<Boolean> earlierWasHeld = new CopyOnWriteArrayList<>();
        Doctored evidence = new Doctored(cluster).snapshots((copy, machine) -> {
            WeakReference<Object> earlier = lastLoaded.put(copy.status().service(), new WeakReference<>(machine));
            if (earlier != null) {
                // A thread that has just handed the state over may still have it on its stack.
                for (int tries = 0; tries < 300 && !earlier.refersTo(null); tries++) {
                    System.gc();
                    LockSupport.parkNanos(tries * 1_000_000L);
                }
                earlierWasHeld.add(!earlier.refersTo(null));
            }
        });

        assertThat(Audit.run(evidence, Replay.Reach.NEWEST).violations()).isEmpty();
        assertThat(earlierWasHeld).containsOnly(false);
    }

    @Test
    void aSnapshotHoldsOtherStateThanItsLog() {
        assertFinds(
                new Doctored(cluster).snapshots((copy, machine) -> {
                    if (copy.process().equals("settlement-1")) {
                        transfer((DerivedMachine) machine, 1, 1);
                    }
                }),
                "settlement: snapshot \\d+ on settlement-1 is not the state that a replay reaches");
    }

    @Test
    void theLedgerLacksItsFirstTrades() {
        assertFinds(ledger(log -> log.remove(firstTrades(log))), "ledger: trade \\d+ of .* follows trade 0");
    }

    @Test
    void theLedgerLacksItsLastTrades() {
        assertFinds(ledger(List::removeLast), ".*-USD: its shard has .* and the ledger \\d+ trades");
    }

    @Test
    void theLedgerHasTradesTwice() {
        assertFinds(ledger(log -> log.add(log.getLast())), "ledger: trade \\d+ of .* follows trade .*");
    }

    @Test
    void aTradeHasTheWrongFee() {
        assertFinds(trades(trade -> trade.takerFee++), "ledger: trade 1 of .* has other amounts or fees .*");
    }

    @Test
    void aTradeIsLargerThanItsOrder() {
        assertFinds(trades(trade -> trade.makerTotal = 0), "ledger: trade 1 of .* breaks the terms of its orders");
    }

    @Test
    void aTradeIsPostedToAnotherAccount() {
        assertFinds(trades(trade -> trade.makerAccount += 100), "USD: the ledger's postings do not add up .*");
    }

    @Test
    void settlementHoldsMoneyThatNobodyDeposited() {
        assertThat(reconcile(states -> transfer(states.settlement(), 999, 1)))
                .anyMatch(found -> found.startsWith("USD: accounts hold 8000000001, but deposits minus withdrawals"))
                .contains("settlement has 1 balances that funds does not");
    }

    @Test
    void oneUnitDriftsBetweenAccounts() {
        assertThat(reconcile(states -> {
                    transfer(states.settlement(), 1, -1);
                    transfer(states.settlement(), 2, 1);
                }))
                .anyMatch(found -> found.startsWith("account 1, USD: funds has"))
                .anyMatch(found -> found.startsWith("account 2, USD: funds has"))
                .noneMatch(found -> found.contains("accounts hold"));
    }

    @Test
    void aShardHasAnOrderThatNobodyPaidFor() {
        Request order = new Request().limit(1, 1L << 40, 1, Side.BUY, TimeInForce.GTC, 1, 3);
        order.locked = 3;

        assertThat(reconcile(states -> apply(states.shards().get(1), 0, slice -> slice.request(order))))
                .contains(
                        "the shards have 1 open orders that funds does not",
                        "account 1, USD: its lock differs by -3 from what its open orders need");
    }

    @Test
    void aShardHasLostItsOrders() {
        assertThat(reconcile(states -> {
                    MatchingMachine shard = states.shards().getFirst();
                    shard.forEachOrder(order -> apply(
                            shard,
                            0,
                            slice -> slice.request(
                                    new Request().cancel(order.account(), 1, order.pair(), order.clientOrderId()))));
                }))
                .anyMatch(found -> found.endsWith("but its shard has none"));
    }

    @Test
    void fundsShowsAsSettledWhatItHasNotTakenFromTheLedger() {
        Replayed end = replay(UnaryOperator.identity());
        Cut cut = end.cut;
        Reconciliation.States sound = end.states;
        List<FundsReplay> rewound = sound.funds().stream()
                .map(funds -> {
                    List<Cursor> withoutLedger = funds.feedback().toList().subList(0, SHARDS);
                    return new FundsReplay(funds.partition(), funds.machine(), new FeedbackCursors(withoutLedger));
                })
                .toList();

        assertThat(violations(
                        cut, new Reconciliation.States(rewound, sound.shards(), sound.settlement(), sound.ledger())))
                .isNotEmpty()
                .allMatch(found -> found.endsWith("as unsettled that no trade accounts for"));
    }

    @Test
    void theServicesAgreeAtEveryEarlierStampWithResultsInFlight() {
        Cut end = Cut.settled(cluster);
        int cuts = 0;
        try (Entries ledger = end.read(SETTLEMENT, Cursor.START)) {
            for (int entry = 0; ledger.next(); entry++) {
                if (entry % 7 == 6 && cuts++ < 6) {
                    Replayed earlier = replay(now -> new Cut(cluster, now.survey(), ledger.stamp()));
                    assertThat(violations(earlier.cut, earlier.states)).isEmpty();
                }
            }
        }
        assertThat(cuts).isPositive();
    }

    @Test
    void operationsThatTheLedgerDoesNotBearOut() {
        ReverseTrade invented = new ReverseTrade(
                0,
                1,
                new ReverseTrade.Leg(1, 1, 2, 1, 0),
                new ReverseTrade.Leg(0, 2, 1, 1, 0),
                new ReverseTrade.Match(1, 1, Side.BUY, 1, 1, 1, 1));
        Doctored evidence = ledger(log ->
                log.add(operations(log.getLast(), new RevokeKey("key"), new SetFees(0, 1, 1), invented, invented)));

        assertThat(Audit.run(evidence, Replay.Reach.OLDEST).violations())
                .anyMatch(found -> found.endsWith("was made with a revoked key"))
                .anyMatch(found -> found.endsWith("did not give the pair those terms"))
                .anyMatch(found -> found.endsWith("for the second time"))
                .anyMatch(found -> found.endsWith("undoes no earlier trade exactly"));
    }

    @Test
    void tradesThatAHaltOrAFreezeShouldHaveStopped() {
        Doctored evidence = ledger(log -> {
            Doctored.Entry halt = operations(log.get(1), new SetFrozen(2, true), new SetFrozen(4, true));
            Encoder terms = new Encoder();
            new LedgerWriter()
                    .wrap(terms, SHARDS)
                    .pair(TestVenue.LISTING.pairs().getFirst().withState(PairState.HALTED));
            log.addAll(2, List.of(halt, new Doctored.Entry(halt.stamp(), terms, halt.cursor())));
        });

        assertThat(Audit.run(evidence, Replay.Reach.OLDEST).violations())
                .anyMatch(found -> found.endsWith("was made while the pair was halted"))
                .anyMatch(found -> found.endsWith("was made by a frozen account"));
    }

    @Test
    void aShardThatComesBackMayMatchUnderTermsThatHaveChangedSince() {
        Pair pair = TestVenue.LISTING.pairs().getFirst();
        Function<Operation, List<String>> violations = last -> {
            Doctored evidence = ledger(log -> {
                log.removeIf(entry -> new Decoder().wrap(entry.payload()).count() == 1);
                int at = firstTrades(log);
                Doctored.Entry real = log.get(at);
                // In partition 0, whose trades are held to a halt.
                Doctored.Entry trades =
                        new Doctored.Entry(Stamp.next(real.stamp(), 0, 0), real.payload(), real.cursor());
                Encoder terms = new Encoder();
                new LedgerWriter()
                        .wrap(terms, SHARDS)
                        .pair(pair.withFees(999, 999).withState(PairState.HALTED));
                log.subList(at, log.size()).clear();
                log.add(new Doctored.Entry(trades.stamp() - 1, terms, trades.cursor()));
                log.addAll(List.of(operations(trades, new SetAside(pair.shard(), trades.stamp() - 2), last), trades));
            });
            return checkLedger(evidence, 2).violations();
        };

        assertThat(violations.apply(new BringBack(pair.shard()))).isEmpty();
        assertThat(violations.apply(new BringBack(pair.shard() + 1)))
                .anyMatch(found -> found.contains("halted"))
                .anyMatch(found -> found.contains("fees"));
    }

    /** Such are the later pieces of a sweep, what waited behind it, and every trade of an earlier release. */
    @Test
    void tradesThatAreNotMarkedPromptMayBeUnderEarlierTermsButNeverGoBackToThem() {
        Pair pair = TestVenue.LISTING.pairs().getFirst();
        Pair changed = pair.withFees(0, 0).withState(PairState.HALTED);
        Function<Long, List<String>> violations = firstWithoutFees -> {
            Doctored evidence = ledger(log -> {
                int first = firstTrades(log);
                log.subList(first, log.size()).stream()
                        .filter(entry -> new Decoder().wrap(entry.payload()).count() < SHARDS)
                        .forEach(entry -> rewrite(entry.payload(), false, trade -> {
                            if (trade.pair == pair.id() && trade.tradeSeq == firstWithoutFees) {
                                trade.makerFee = 0;
                                trade.takerFee = 0;
                            }
                        }));
                Doctored.Entry before = log.get(first - 1);
                Encoder terms = new Encoder();
                new LedgerWriter().wrap(terms, SHARDS).pair(changed);
                log.add(first, operations(before, new SetFrozen(2, true), new SetFrozen(4, true)));
                log.add(first, new Doctored.Entry(before.stamp(), terms, before.cursor()));
            });
            return checkLedger(evidence, 2).violations();
        };

        assertThat(violations.apply(0L)).isEmpty();
        assertThat(violations.apply(1L)).isNotEmpty().allMatch(found -> found.contains("other amounts or fees"));
    }

    @Test
    void lateTradesAreHeldToWhatCameBeforeTheirShardsLastPromptOnesAndAreOtherwiseInDoubt() {
        Pair pair = TestVenue.LISTING.pairs().getFirst();
        Function<Boolean, Doctored> stopped = beforePrompt -> ledger(log -> {
            log.removeIf(entry -> new Decoder().wrap(entry.payload()).count() == 1);
            int first = firstTrades(log);
            // In partition 0, and far enough apart for the operator.
            IntStream.range(first, log.size())
                    .forEach(i -> log.set(
                            i,
                            new Doctored.Entry(
                                    Stamp.next(
                                            log.get(i - 1).stamp(),
                                            Stamp.micros(log.get(i - 1).stamp()) + 10,
                                            0),
                                    log.get(i).payload(),
                                    log.get(i).cursor())));
            log.subList(first + 1, log.size()).forEach(entry -> rewrite(entry.payload(), false, _ -> {}));
            rewrite(log.get(first).payload(), true, _ -> {});
            int at = beforePrompt ? first : first + 1;
            Doctored.Entry before = log.get(at - 1);
            Encoder terms = new Encoder();
            new LedgerWriter().wrap(terms, SHARDS).pair(pair.withState(PairState.HALTED));
            Operation[] freezes = IntStream.rangeClosed(1, TestVenue.ACCOUNTS)
                    .mapToObj(account -> new SetFrozen(account, true))
                    .toArray(Operation[]::new);
            log.addAll(
                    at,
                    List.of(new Doctored.Entry(before.stamp(), terms, before.cursor()), operations(before, freezes)));
        });

        AuditReport certain = checkLedger(stopped.apply(true), 1);
        AuditReport doubtful = checkLedger(stopped.apply(false), 1);

        assertThat(certain.violationCount()).isEqualTo(2 * certain.trades());
        assertThat(certain.doubtful()).isZero();
        assertThat(doubtful.violations()).isEmpty();
        assertThat(doubtful.doubtful()).isPositive();
        assertThat(doubtful.result()).isEqualTo(AuditReport.Result.NOT_CHECKED);
        String said = doubtful.unchecked().getFirst();
        assertThat(said).contains("from trade " + (doubtful.trades() - doubtful.doubtful() + 1) + " of AAA-USD");
        long advised = Stamp.at(
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(said.substring(said.lastIndexOf(' ') + 1))));
        assertThat(checkLedger(stopped.apply(false), 1, advised).passed()).isTrue();
        assertThat(checkLedger(stopped.apply(false), 1, advised - Stamp.at(1)).passed())
                .isFalse();
        // Another partition may have accepted them, and not have heard.
        assertThat(checkLedger(stopped.apply(true), 2).doubtful()).isEqualTo(doubtful.doubtful());
    }

    @Test
    void anotherPartitionHasAMomentToHearOfAHaltAndItsLaterTradesAreInDoubt() {
        Function<Long, Doctored> lasting = micros -> ledger(log -> {
            int first = firstTrades(log);
            Doctored.Entry trades = log.get(first);
            // It may have been away for an hour.
            long back = Stamp.micros(trades.stamp()) + 3_600_000_000L;
            for (int i = first; i < log.size(); i++) {
                long stamp = Stamp.next(0, back + i + (i == first ? 0 : micros), 1);
                log.set(
                        i,
                        new Doctored.Entry(
                                stamp, log.get(i).payload(), log.get(i).cursor()));
            }
            Encoder terms = new Encoder();
            LedgerWriter halts = new LedgerWriter().wrap(terms, SHARDS);
            TestVenue.LISTING.pairs().forEach(pair -> halts.pair(pair.withState(PairState.HALTED)));
            log.add(first, new Doctored.Entry(trades.stamp(), terms, trades.cursor()));
        });

        AuditReport slow = checkLedger(lasting.apply(3_000_000L), 2);

        assertThat(checkLedger(lasting.apply(500_000L), 2).passed()).isTrue();
        assertThat(slow.result()).isEqualTo(AuditReport.Result.NOT_CHECKED);
        assertThat(slow.doubtful()).isPositive().isLessThan(slow.trades());
    }

    @Test
    void anotherPartitionHasNoMomentToHearOfNewFees() {
        Function<Boolean, Doctored> underOldFees = prompt -> ledger(log -> {
            int first = firstTrades(log);
            Doctored.Entry trades = log.get(first);
            for (int i = first; i < log.size(); i++) {
                Doctored.Entry entry = log.get(i);
                if (new Decoder().wrap(entry.payload()).count() < SHARDS) {
                    rewrite(entry.payload(), prompt, _ -> {});
                }
                long stamp = Stamp.next(0, Stamp.micros(trades.stamp()) + 1 + i, 1);
                log.set(i, new Doctored.Entry(stamp, entry.payload(), entry.cursor()));
            }
            Encoder terms = new Encoder();
            new LedgerWriter()
                    .wrap(terms, SHARDS)
                    .pair(TestVenue.LISTING.pairs().getFirst().withFees(0, 0));
            log.add(first, new Doctored.Entry(trades.stamp(), terms, trades.cursor()));
        });

        assertThat(checkLedger(underOldFees.apply(true), 2).result()).isEqualTo(AuditReport.Result.VIOLATION);
        assertThat(checkLedger(underOldFees.apply(false), 2).result()).isEqualTo(AuditReport.Result.NOT_CHECKED);
    }

    @Test
    void entriesThatCannotBeReadAreNoViolationUnlessTheirCopiesFindDamage() {
        Doctored away = ledger(_ -> {
            throw new Unreadable("an outage has begun", cluster.survey().copies(SETTLEMENT));
        });

        AuditReport report = Audit.run(away, Replay.Reach.OLDEST);

        assertThat(report.violations()).isEmpty();
        assertThat(report.unchecked()).contains("ledger, since an outage has begun");
    }

    private static AuditReport checkLedger(Evidence evidence, int partitions) {
        return checkLedger(evidence, partitions, 0);
    }

    private static AuditReport checkLedger(Evidence evidence, int partitions, long reviewedBefore) {
        Findings findings = new Findings(reviewedBefore);
        new LedgerCheck(findings, partitions).readTo(Cut.settled(evidence));
        return findings.report(0);
    }

    private static Doctored.Entry operations(Doctored.Entry after, Operation... operations) {
        Encoder payload = new Encoder();
        LedgerWriter writer = new LedgerWriter().wrap(payload, SHARDS);
        for (int i = 0; i < operations.length; i++) {
            writer.operation(new Operated("key", 2L + i, operations[i]));
        }
        return new Doctored.Entry(after.stamp(), payload, after.cursor());
    }

    private static void assertFinds(Evidence evidence, String pattern) {
        assertThat(Audit.run(evidence, Replay.Reach.OLDEST).violations()).anyMatch(found -> found.matches(pattern));
    }

    private Doctored ledger(Consumer<List<Doctored.Entry>> fault) {
        return new Doctored(cluster).log(SETTLEMENT, EACH_COPY.negate(), fault);
    }

    /** Changes the trades of the first entry that has any. */
    private Doctored trades(Consumer<LedgerTrade> fault) {
        return ledger(log -> rewrite(log.get(firstTrades(log)).payload(), true, fault));
    }

    private static void rewrite(Encoder payload, boolean prompt, Consumer<LedgerTrade> fault) {
        LedgerReader reader = new LedgerReader().wrap(Decoder.of(payload.toArray()));
        LedgerWriter writer = new LedgerWriter().wrap(payload.clear(), reader.lane());
        if (prompt) {
            writer.markPrompt();
        }
        while (reader.hasNext()) {
            reader.next();
            fault.accept(reader.trade);
            writer.trade(reader.trade);
        }
    }

    private static int firstTrades(List<Doctored.Entry> log) {
        return IntStream.range(0, log.size())
                .filter(i -> new Decoder().wrap(log.get(i).payload()).count() < SHARDS)
                .findFirst()
                .orElseThrow();
    }

    private List<String> reconcile(Consumer<Reconciliation.States> fault) {
        Replayed end = replay(UnaryOperator.identity());
        fault.accept(end.states);
        return violations(end.cut, end.states);
    }

    private record Replayed(Cut cut, Reconciliation.States states) {}

    /** An election's entry brings new snapshots, and a replay that loses its own starts again, as the audit's does. */
    private Replayed replay(UnaryOperator<Cut> choose) {
        for (int attempt = 1; ; attempt++) {
            Cut cut = choose.apply(Cut.settled(cluster));
            try {
                return new Replayed(cut, states(cut));
            } catch (Overtaken e) {
                if (attempt == Audit.ATTEMPTS) {
                    throw e;
                }
                TestVenue.awaitRest(cluster);
            }
        }
    }

    private static List<String> violations(Cut cut, Reconciliation.States states) {
        Findings findings = new Findings(0);
        new Reconciliation(cut, states, findings).run();
        return findings.report(0).violations();
    }

    private static Reconciliation.States states(Cut cut) {
        Findings findings = new Findings(0);
        Replay.Reach reach = Replay.Reach.OLDEST;
        LedgerCheck ledger = new LedgerCheck(findings, 2);
        ledger.readTo(cut);
        return new Reconciliation.States(
                IntStream.range(0, TestVenue.LISTING.partitions())
                        .mapToObj(partition -> FundsReplay.run(
                                cut.at(OrderReplay.run(cut, reach, findings).get(partition)),
                                reach,
                                findings,
                                partition))
                        .toList(),
                IntStream.range(0, SHARDS)
                        .mapToObj(shard -> DerivedReplay.run(cut, reach, findings, shard, MatchingMachine::new))
                        .toList(),
                DerivedReplay.run(cut, reach, findings, SHARDS + 1, memory -> new SettlementMachine(memory, SHARDS)),
                ledger);
    }

    private static void transfer(DerivedMachine settlement, long account, long cents) {
        apply(settlement, SHARDS, slice -> slice.transfer(new Transfer().set(account, 0, cents)));
    }

    private static void apply(DerivedMachine machine, int source, Consumer<SliceWriter> script) {
        Encoder slice = new Encoder();
        script.accept(new SliceWriter(slice));
        machine.apply(source, 0, new Decoder().wrap(slice), new Encoder());
    }
}
