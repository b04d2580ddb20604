package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import kestrel.checker.FinalState;
import kestrel.client.Client;
import kestrel.client.Markets;
import kestrel.fix.SessionQuotas;
import kestrel.log.Cursor;
import kestrel.observer.Closing;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** One seed's story: trading through a storm, recovery, cancelling everything, and the final reckoning. */
public final class Run {
    /** How long the cluster has, in simulated time, for each step after the storm. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** The cluster may never be back, so this only gives it time to answer wrongly. */
    private static final Duration PATIENCE_BEYOND_REPAIR = Duration.ofSeconds(5);

    private static final Duration SMALL_MACHINES_ROUND_TRIP = Duration.ofMillis(2);
    private static final Duration GLANCE = Duration.ofMillis(50);

    /** What a trace shows: faults and the nodes' notes, and if asked, every request and report. */
    public record Trace(Consumer<String> lines, boolean withClients) {}

    /** A step that was not reached in time. */
    private static final class Stuck extends RuntimeException {
        Stuck(String goal) {
            super(goal, null, false, false);
        }
    }

    private final long seed;
    private final World world;
    private final RandomGenerator random;
    private final Scenario scenario;
    private final ClusterSpec spec;
    private final Cluster cluster;
    private final Redundancy redundancy;
    private final Evidence evidence;
    private final Treasurer treasurer;
    private final List<Trader> traders;
    private final Storm storm;
    private final WrongClocks wrongClocks;
    private final DegradationInjector ward;
    private final Operator operator;
    private final Clerk clerk;
    private final @Nullable Grower grower;
    private final @Nullable Upgrader upgrader;
    private final @Nullable WrongElections elections;
    private final boolean usesControls;
    private @Nullable FixFirms fix;
    private @Nullable Onlooker onlooker;
    private final @Nullable Drill drill;
    private final boolean massQuotes;
    private final boolean buysByAmount;
    private boolean stormless;
    private boolean funded;

    private Run(long seed, int machines, Controls controls, @Nullable Trace trace) {
        this(seed, machines, controls, Plot.PLAIN, trace);
    }

    private Run(long seed, int machines, Controls controls, Plot plot, @Nullable Trace trace) {
        this(seed, machines, controls, plot, null, null, trace);
    }

    private Run(
            long seed,
            int machines,
            Controls controls,
            Plot plot,
            @Nullable PreviousRelease previous,
            WrongElections.@Nullable Break chosenBreak,
            @Nullable Trace trace) {
        this.seed = seed;
        world = new World(seed);
        random = world.newRandom();
        drill = plot.drill();
        Scenario usual = plot.applyTo(Scenario.draw(random, machines));
        Scenario drawn = controls.has(Feature.EXPIRIES) ? usual.withDenseTraffic() : usual;
        scenario = controls.has(Feature.WRONG_ELECTIONS) && seed % 2 == 0 ? drawn.withLittleUndo() : drawn;
        if (trace != null) {
            world.traceTo(trace.lines());
            trace.lines().accept(scenario.toString());
            trace.lines().accept(plot.toString());
            trace.lines()
                    .accept(
                            controls.used()
                                    ? "controls, with " + controls.allowance().describe()
                                    : "plain requests");
        }

        if (scenario.tuning().get(Setting.RELAYS) > 0) {
            world.network().pace(SMALL_MACHINES_ROUND_TRIP);
        }
        Blueprint spread = Blueprint.draw(scenario, controls.allowance(), random);
        // With large entries a shard would end all that are due at once.
        while (controls.has(Feature.EXPIRIES) && spread.tradesPerEntry() != 1) {
            spread = Blueprint.draw(scenario, controls.allowance(), random);
        }
        Blueprint plain = plot.oneHost()
                ? spread.onOneHost()
                : chosenBreak == WrongElections.Break.ZONE ? spread.inThreeZones() : spread;
        Blueprint guarded = controls.used() ? plain.withProtection() : plain;
        Blueprint blueprint = controls.has(Feature.AUCTIONS) ? guarded.withBreakers() : guarded;
        spec = blueprint.spec();
        cluster = new Cluster(
                world,
                previous == null
                        ? blueprint
                        : new Blueprint(spec, blueprint.venue().withRulebook(previous.rulebook())),
                plot.ownArchives());
        redundancy = new Redundancy(cluster);
        wrongClocks = new WrongClocks(seed, world, scenario, cluster);
        boolean trueClocks = scenario.hasTrueClocks() && wrongClocks.leavesTimeExact();
        evidence =
                new Evidence(world, blueprint, Lateness.in(cluster), trueClocks, trace != null && trace.withClients());

        treasurer = new Treasurer(world, scenario, blueprint, evidence, controls.has(Feature.HALTS));
        grower = plot.grows() ? new Grower(seed, world, cluster, treasurer) : null;
        upgrader = previous == null ? null : new Upgrader(seed, world, cluster, treasurer, previous);
        CursorExpiryCheck grace = new CursorExpiryCheck(world, scenario, cluster);
        traders = IntStream.range(0, scenario.traders())
                .mapToObj(index -> new Trader(world, scenario, cluster, evidence, grace, controls, index))
                .toList();
        if (previous != null && !previous.rulebook().includes(Rulebook.V0_7)) {
            traders.forEach(trader -> trader.statements.allowWhatEarlierReleasesLack());
            evidence.allowOldRules();
        }
        storm = new Storm(world, scenario, cluster, redundancy, traders, treasurer.host());
        ward = new DegradationInjector(seed, world, scenario, cluster, evidence);
        operator = new Operator(seed, world, scenario, cluster, treasurer);
        clerk = new Clerk(seed, world, scenario, cluster, treasurer, evidence, controls);
        WrongElections.Break drawnBreak = seed % 3 == 0 ? WrongElections.Break.FIRST : WrongElections.Break.LAST;
        elections = controls.has(Feature.WRONG_ELECTIONS)
                ? new WrongElections(world, cluster, Objects.requireNonNullElse(chosenBreak, drawnBreak))
                : null;
        usesControls = controls.used();
        massQuotes = controls.has(Feature.MASS_QUOTES);
        buysByAmount = controls.has(Feature.AMOUNTS);
    }

    /** With zero machines, the seed picks a small number. */
    public static Result of(long seed, int machines, @Nullable Trace trace) {
        return new Run(seed, machines, Controls.draw(seed), trace).play();
    }

    /** What the command runs for a seed. */
    public static Result forSeed(long seed, int machines, boolean withFix, @Nullable Trace trace) {
        Run run = new Run(seed, machines, Controls.draw(seed), Plot.draw(seed, machines), trace);
        return withFix ? run.playWithFix(() -> new SessionQuotas(Long.MAX_VALUE)) : run.play();
    }

    public static Result with(Set<Feature> features, long seed, int machines, boolean withFix, @Nullable Trace trace) {
        Controls controls = Controls.draw(seed).with(features);
        Run run = new Run(seed, machines, controls, Plot.draw(seed, machines), trace);
        return withFix ? run.playWithFix(() -> new SessionQuotas(Long.MAX_VALUE)) : run.play();
    }

    /** The same, in a venue that is upgraded from the previous release. */
    public static Result withUpgrade(
            long seed, int machines, Set<Feature> features, PreviousRelease previous, @Nullable Trace trace) {
        Controls controls = Controls.draw(seed).with(features);
        // A venue of several partitions stops for the step to 0.7, so this size has room for only one.
        int size = previous.rulebook().includes(Rulebook.V0_7) ? machines : Scenario.LEAST_MACHINES + 1;
        return new Run(seed, size, controls, Plot.draw(seed, size), previous, null, trace).play();
    }

    /** The seed's story, in which funds partitions are added and shards are isolated. */
    static Result withGrowth(long seed, @Nullable Trace trace) {
        return ofPlot(seed, Plot.GROWTH, trace);
    }

    /** The same, with a new member that stays away for longer than the leader waits. */
    static Result withAbsentNewMember(long seed) {
        Run run = new Run(seed, 0, Controls.draw(seed), Plot.GROWTH, null);
        Objects.requireNonNull(run.grower)
                .keepMemberAway(run.scenario.time(Setting.REPLACE_TWIN_MS).plusSeconds(2));
        return run.play();
    }

    /** The seed's cluster and traffic, with a drill in place of the storm. An odd seed gives each host its own archive. */
    static Result ofDrill(long seed, Drill drill, @Nullable Trace trace) {
        Run run = new Run(seed, 0, Controls.draw(seed), new Plot(false, seed % 2 != 0, drill, false, List.of()), trace);
        run.stormless = true;
        return run.play();
    }

    /** The seed's cluster with all kinds of traffic, and wrong elections in place of the storm. */
    static Result ofWrongElections(long seed, WrongElections.Break linksBreak, @Nullable Trace trace) {
        Set<Feature> features = Feature.all(false);
        features.add(Feature.WRONG_ELECTIONS);
        Run run = new Run(seed, 0, Controls.draw(seed).with(features), Plot.PLAIN, null, linksBreak, trace);
        run.stormless = true;
        return run.play();
    }

    static Result ofPlot(long seed, Plot plot, @Nullable Trace trace) {
        return new Run(seed, 0, Controls.draw(seed), plot, trace).play();
    }

    /** The same cluster and storm, with no controls in the traffic. */
    public static Result ofPlainRequests(long seed) {
        return new Run(seed, 0, Controls.none(), null).play();
    }

    /**
     * The seed's story, with FIX sessions in it. The checker of promises hears only the client library, and so sits out. Every
     * client's fills are held against the ledger instead.
     */
    public static Result withFix(long seed, int machines, @Nullable Trace trace) {
        return withFix(seed, machines, trace, () -> new SessionQuotas(Long.MAX_VALUE));
    }

    /** The same, on gateways that give their sessions these limits. */
    static Result withFix(long seed, int machines, @Nullable Trace trace, Supplier<SessionQuotas> seats) {
        return new Run(seed, machines, Controls.draw(seed), trace).playWithFix(seats);
    }

    private Result playWithFix(Supplier<SessionQuotas> seats) {
        evidence.missedReports();
        fix = new FixFirms(world, scenario, cluster, seats, massQuotes, buysByAmount);
        storm.include(fix.hosts());
        return play();
    }

    /** The seed's story, in which all traders but the first are also away for most of the storm. */
    static Result withAbsences(long seed, boolean crossingGaps, Trace trace) {
        Run run = new Run(seed, 0, Controls.draw(seed), trace);
        run.traders.forEach(trader -> trader.crossesGaps = crossingGaps);
        run.traders.stream().skip(1).forEach(run::planAbsence);
        return run.play();
    }

    /** The seed's story, with a learner that follows the first half of the storm, and is away for the second. */
    static Result withLearner(long seed, Trace trace) {
        Run run = new Run(seed, 0, Controls.draw(seed), trace);
        Onlooker onlooker = new Onlooker(run.world, run.cluster);
        Duration storm = run.scenario.storm();
        run.world.after(storm.toNanos() / 2, () -> onlooker.losePower(storm));
        run.onlooker = onlooker;
        return run.play();
    }

    /** Restarts follow closely on its return, so that some fall within a gap. */
    private void planAbsence(Trader trader) {
        long leaveNanos = Dice.millis(random, 500, 1500).toNanos();
        world.after(leaveNanos, () -> trader.restart(scenario.storm(), random.nextBoolean()));
        for (int i = 0; i < 3; i++) {
            world.after(
                    leaveNanos
                            + scenario.storm()
                                    .plus(Dice.millis(random, 10, 120))
                                    .toNanos(),
                    () -> trader.restart(Duration.ofMillis(1), false));
        }
    }

    private Result play() {
        try {
            weatherStorm();
            recover();
            if (drill != null && !cluster.isBeyondRepair()) {
                new Drills(seed, world, scenario, cluster, evidence, traders, this::await).play(drill);
                recover();
            }
            operator.maybeRescueShard(this::await);
            ward.maybeRequireProgress(this::await);
            if (scenario.losesMachines()) {
                loseMachines();
            }
            proveProgress();
            cancelEverything();
            reckon();
            await(
                    "every log's start to move",
                    () -> Trimming.stuckLogs(cluster.machines).isEmpty());
            if (onlooker != null) {
                await("the learner to catch up", onlooker::hasAll);
            }
            return result(
                    evidence.isComplete() || fix != null ? Result.Ending.CHECKED : Result.Ending.PARTLY_CHECKED, "");
        } catch (Stuck stuck) {
            String state = "no progress: waited in vain for " + stuck.getMessage() + cluster.describe() + "\n  "
                    + traders + (fix == null ? "" : "\n  " + fix) + "\n  weak copies: " + redundancy.weakCopies();
            world.note("run", state);
            return cluster.isBeyondRepair()
                    ? result(Result.Ending.STAYED_DOWN, "")
                    : result(Result.Ending.FAILED, state);
        } catch (RuntimeException failure) {
            return result(Result.Ending.FAILED, Result.explain(failure));
        }
    }

    private void weatherStorm() {
        if (fix != null) {
            // Those who follow the firms' accounts start before the first trade, and so are owed them all.
            answer("the first trader's reports to start", traders.getFirst()::sync);
            syncFix(fix);
        }
        treasurer.openAccounts(() -> {
            funded = true;
            if (usesControls) {
                clerk.start();
            }
            traders.forEach(trader -> trader.trade(true));
            if (fix != null) {
                fix.startTrading();
            }
        });
        world.runFor(Dice.millis(random, 50, 1000));
        if (!stormless) {
            storm.start();
            wrongClocks.start();
            ward.joinStorm();
            operator.start();
        }
        if (grower != null) {
            grower.start();
        }
        if (upgrader != null) {
            upgrader.start(scenario.storm());
        }
        if (elections != null) {
            elections.start();
        }
        world.runFor(scenario.storm());
        storm.stop();
        if (elections != null) {
            elections.stop();
        }
        operator.stop();
        clerk.stop();
        if (grower != null) {
            grower.calm();
        }
        if (fix != null) {
            fix.stopLeaving();
        }
    }

    private void recover() {
        if (upgrader != null) {
            await("the upgrade to be finalized, and the old release to stop", upgrader::isDone);
        }
        await("every process to be live", () -> funded && cluster.isLive());
        if (grower != null) {
            await("the new partitions", grower::isDone);
        }
        redundancy.suspectAll();
        await("every copy to be repaired", () -> redundancy.weakCopies().isEmpty());
    }

    /** A member of each funds group and a twin's machine never return, and then the rest lose power at once. */
    private void loseMachines() {
        world.runFor(scenario.time(Setting.REPLACE_TWIN_MS).plusSeconds(2));
        recover();
        for (int partition : cluster.wiring().groups()) {
            Dice.pick(random, cluster.holders(ServiceNames.funds(partition))).destroy();
        }
        List<ServiceReplica> twins = cluster.copies().stream()
                .filter(copy -> !copy.machine().isFunds())
                .toList();
        Dice.pick(random, twins).machine().destroy();
        world.runFor(scenario.time(Setting.MARK_OUT_MS).plusSeconds(1));
        await(
                "new twins to take over",
                () -> redundancy.weakCopies().isEmpty()
                        && cluster.copies().stream()
                                .noneMatch(copy -> !copy.machine().isFunds()
                                        && copy.machine().isDestroyed()));
        cluster.machines.forEach(machine -> machine.stop(true, Dice.millis(random, 1, 300)));
        await("the remaining processes to be live", cluster::isLive);
    }

    private void proveProgress() {
        long accepted = evidence.accepted();
        await("new requests to be accepted", () -> evidence.accepted() > accepted + 5);
        traders.forEach(trader -> trader.trade(false));
        treasurer.stop();
        if (fix != null) {
            fix.stopTrading();
            syncFix(fix);
        }
    }

    private void syncFix(FixFirms firms) {
        firms.askToSync();
        await("the FIX sessions to have every report", firms::areSynced);
    }

    private void cancelEverything() {
        List<OpenOrder> open = new ArrayList<>();
        long deadlineNanos = deadlineNanos();
        do {
            requireTime(deadlineNanos, "every order to be cancelled");
            open.forEach(order -> traders.forEach(trader -> trader.cancel(order)));
            await(
                    "every request to have a result",
                    () -> treasurer.isIdle()
                            && clerk.isIdle()
                            && traders.stream().allMatch(Trader::isIdle));
            answer(
                    "the open orders",
                    () -> treasurer.ask(client -> {
                        open.clear();
                        return client.listOrders(open::add);
                    }));
        } while (!open.isEmpty());
        traders.forEach(trader -> answer("every report", trader::sync));
        deadlineNanos = deadlineNanos();
        while (!answer("settlement's progress", () -> treasurer.ask(Client::progress))
                .settled()) {
            requireTime(deadlineNanos, "settlement to catch up");
        }
    }

    private void reckon() {
        List<Balance> balances = new ArrayList<>();
        answer(
                "the balances",
                () -> treasurer.ask(client -> {
                    balances.clear();
                    return client.listBalances(balances::add);
                }));
        await("every balance read to end", () -> !evidence.hasOpenReads());
        traders.forEach(trader -> trader.hindsight.finish());
        FinalState state = evidence.finish();
        Closing closing = new Closing(state);
        answer("the listings", () -> treasurer.ask(closing::list));
        List<FixBooks> fixBooks = fix == null ? List.of() : fix.books();
        if (fix != null) {
            syncFix(fix);
            fix.requireAnswers();
        }
        Markets markets = new Markets(cluster.wiring().venue().listing());
        LedgerReconciliation reckoning = new LedgerReconciliation((stamp, trade) -> {
            closing.ledgerTrade(trade);
            traders.forEach(trader -> trader.fills.require(stamp, trade));
            fixBooks.forEach(books -> books.require(stamp, trade, markets));
        });
        Upstream ledger = cluster.inspector.open(
                StreamSpec.prompt(ServiceNames.SETTLEMENT),
                cluster.wiring().venue().placement().settlement(),
                Cursor.START);
        await("the whole ledger", () -> {
            for (; ledger.hasNext(); ledger.advance()) {
                reckoning.take(ledger.stamp(), ledger.entry());
            }
            return ledger.position() >= cluster.logs.end(ServiceNames.SETTLEMENT);
        });
        if (evidence.isComplete()) {
            Evidence.require(state.verdict());
            traders.forEach(Trader::requireTrueStatements);
        }
        for (Operation operation : reckoning.operations) {
            if (operation instanceof ReverseTrade reversal) {
                traders.forEach(trader -> trader.fills.require(reversal));
                fixBooks.forEach(books -> books.require(reversal, markets));
            }
        }
        traders.forEach(trader -> trader.fills.requireNoOthers());
        fixBooks.forEach(FixBooks::requireNoOthers);
        reckoning.require(balances, treasurer.netDeposits());
        clerk.requireLogged(reckoning.operations);
        if (massQuotes) {
            new ValueLimitJudge(cluster.wiring().venue().listing()).require(cluster.logs, scenario.hasTrueClocks());
        }
        if (usesControls) {
            checkStatements(reckoning);
        }
    }

    /** Each twin's index, made through the storm, must lead to every posting of an account. */
    private void checkStatements(LedgerReconciliation reckoning) {
        Set<String> checked = new HashSet<>();
        while (!checked.containsAll(settlementTwins())) {
            await("settlement's twins to stop moving", () -> settlementTwins().size() == Placement.TWINS);
            settlementTwins().stream()
                    .filter(twin -> !checked.contains(twin))
                    .findFirst()
                    .filter(twin -> checkStatement(twin, reckoning))
                    .ifPresent(checked::add);
        }
    }

    /** False if the twin is replaced before it answers, as one may be that was degraded. Its successor must then answer. */
    private boolean checkStatement(String twin, LedgerReconciliation reckoning) {
        long account = random.nextLong(scenario.accounts() + 1);
        Statement statement = new Statement(cluster, twin, account, reckoning.middleStamp(), reckoning.lastStamp());
        await(
                "a statement from " + twin,
                () -> statement.isComplete() || !settlementTwins().contains(twin));
        if (!statement.isComplete()) {
            return false;
        }
        reckoning.requireTotals(account, statement.closing());
        return true;
    }

    private List<String> settlementTwins() {
        return cluster.wiring().venue().placement().settlement();
    }

    private <T> T answer(String goal, Supplier<CompletableFuture<T>> question) {
        long deadlineNanos = deadlineNanos();
        while (true) {
            requireTime(deadlineNanos, goal);
            CompletableFuture<T> answer = question.get();
            await(goal, answer::isDone);
            if (!answer.isCompletedExceptionally()) {
                return answer.join();
            }
            world.note("run", "asks again for " + goal + " after " + answer.exceptionNow());
        }
    }

    private void await(String goal, BooleanSupplier reached) {
        long deadlineNanos = deadlineNanos();
        do {
            requireTime(deadlineNanos, goal);
            world.runFor(GLANCE);
            evidence.requireNoViolationSoFar();
        } while (!reached.getAsBoolean());
    }

    private long deadlineNanos() {
        return world.nanos() + (cluster.isBeyondRepair() ? PATIENCE_BEYOND_REPAIR : PATIENCE).toNanos();
    }

    private void requireTime(long deadlineNanos, String goal) {
        if (world.nanos() > deadlineNanos) {
            throw new Stuck(goal);
        }
    }

    private Result result(Result.Ending ending, String failure) {
        PacketCount.lines(world, spec).forEach(line -> world.note("run", line));
        return new Result(
                seed,
                ending,
                failure,
                Duration.ofNanos(world.nanos()),
                evidence.accepted(),
                evidence.fills(),
                storm.struck(),
                world.rarePaths(),
                world.fingerprint());
    }
}
