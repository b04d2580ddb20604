package kestrel.bench;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.bench.api.PlacedOrders;
import kestrel.bench.fleet.Fleet;
import kestrel.bench.load.CrowdKeys;
import kestrel.bench.load.Generators;
import kestrel.bench.load.Guest;
import kestrel.bench.load.Load;
import kestrel.bench.load.LoadPlan;
import kestrel.bench.load.Origin;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.TrafficPlan;
import kestrel.checker.Checker;
import kestrel.checker.FinalState;
import kestrel.checker.ParallelChecker;
import kestrel.checker.Verdict;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.observer.ClientRecorder;
import kestrel.observer.Closing;
import kestrel.observer.Terms;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import kestrel.runtime.Futures;
import kestrel.runtime.Wait;
import org.jspecify.annotations.Nullable;

/** One run of checked traffic on a cluster: {@link #start}, a time of waiting or faults, then {@link #finish}. */
public final class Run implements AutoCloseable {
    private static final Duration OVERDUE_GRACE = Duration.ofSeconds(10);
    private static final Duration SETTLING = Duration.ofMinutes(15);

    private static final long LEAD_NANOS = 50_000_000;
    private static final long REPORT_NANOS = 5_000_000_000L;

    private final Target target;
    private final Settings settings;
    private final Population population;
    private final Origin origin;
    private final PlacedOrders placed = new PlacedOrders();
    private final Checker checker;
    private final Generators load;
    private final Summary summary = new Summary();
    private long measureFromNanos;
    private long collectedBeforeMillis;
    private long reportedNanos;
    private long reportedResults;
    private long gapSinceReportNanos;
    private long gapSinceTakenNanos;
    private boolean isCutShort;
    private @Nullable ElectionCount elections;

    public Run(Target target, Settings settings) {
        this.target = target;
        this.settings = settings;
        Listing listing = target.listing();
        if (settings.pairs > listing.pairs().size()) {
            throw new CommandException(
                    "the cluster lists only " + listing.pairs().size() + " pairs");
        }
        int pairs = settings.pairs > 0 ? settings.pairs : listing.pairs().size();
        if (pairs <= settings.guestPairs) {
            throw new CommandException("this run needs at least " + (settings.guestPairs + 1) + " pairs");
        }
        population = new Population(listing, settings.accounts, pairs - settings.guestPairs);
        summary.figure("seed", settings.seed);
        origin = new Origin(listing.pairs().size());
        var traffic = new TrafficPlan(settings.workload, settings.rate, settings.seed, settings.deepOrders);
        var plan = new LoadPlan(
                population,
                traffic,
                settings.threadCount(),
                settings.connectionCount(),
                settings.spin,
                settings.guestPairs > 0);
        if (settings.fleet == null) {
            ApiEndpoints endpoints = target.entrance(settings.api);
            load = new Load(plan, 0, plan.threads(), target::clientOptions, endpoints, origin);
            long spoolBytes = settings.checkLater ? Runtime.getRuntime().maxMemory() : 0;
            checker = new ParallelChecker(Terms.pairs(listing), settings.checkerThreadCount(), spoolBytes);
        } else {
            Fleet fleet = new Fleet(settings.fleet, plan, settings.api, target, origin);
            load = fleet;
            checker = fleet.checker();
        }
    }

    /** Funds the accounts, starts the traffic, and returns when the warm-up is over. */
    public void start() {
        prepare();
        settings.beforeTraffic.run();
        // What funding left behind would otherwise be collected in the measured time.
        System.gc();
        Progress.say(String.format(
                Locale.ROOT,
                "sending %,d messages a second, workload %s, seed %d",
                settings.rate,
                settings.workload,
                settings.seed));
        begin();
    }

    void prepare() {
        Funding funding = new Funding(population, settings.workload, checker.newHistory());
        // A FIX session stores and sends a message for each deposit.
        boolean fundsFirst = settings.api.each().contains(ApiKind.FIX);
        if (fundsFirst) {
            funding.fund(load);
        }
        if (settings.connectionCount() >= CrowdKeys.COUNT) {
            CrowdKeys.issue(target.folder().operator(), load);
        }
        load.awaitConnections();
        load.cancel(listedOrders());
        if (!fundsFirst) {
            funding.fund(load);
        }
        findOrigin();
        load.recordInto(checker::newHistory);
        if (settings.deepOrders > 0) {
            Progress.say(String.format(Locale.ROOT, "resting %,d orders on one pair", settings.deepOrders));
            load.placeDeepOrders();
        }
    }

    void begin() {
        reportedNanos = System.nanoTime() + LEAD_NANOS;
        reportedResults = load.results();
        measureFromNanos = reportedNanos + settings.warmUp.toNanos();
        load.start(reportedNanos, measureFromNanos, settings.readAfterFills);
        if (settings.ramp) {
            load.rampUp(settings.warmUp);
        }
        pass(Duration.ofNanos(measureFromNanos - System.nanoTime()));
        collectedBeforeMillis = collectedMillis();
        elections = new ElectionCount(target);
    }

    /** Sends for exactly this long after the warm-up. */
    public void measure(Duration time) {
        measure(time, () -> {});
    }

    void measure(Duration time, Runnable halfway) {
        load.stopAt(measureFromNanos + time.toNanos());
        pass(Duration.ofNanos(measureFromNanos + time.toNanos() / 2 - System.nanoTime()));
        halfway.run();
        pass(Duration.ofNanos(measureFromNanos + time.toNanos() - System.nanoTime()));
    }

    public long rate() {
        return settings.rate;
    }

    /** Only for a run that sends from this machine, as fault scenarios do. */
    public Load load() {
        return (Load) load;
    }

    Supplier<List<Journey>> recordJourneys() {
        return load.recordJourneys();
    }

    public Population population() {
        return population;
    }

    /** A client for accounts above the population, whose record is checked with the rest. */
    public Guest newGuest(ClientOptions options) {
        return new Guest(options, new ClientRecorder(checker.newHistory()), origin);
    }

    /** Lets the traffic run, and reports its progress. */
    public void pass(Duration time) {
        await(time, () -> false);
    }

    /** As {@link #pass}, until a condition holds. Returns whether it did. */
    public boolean await(Duration limit, BooleanSupplier condition) {
        return Wait.until(limit, () -> {
            reportProgress();
            return condition.getAsBoolean();
        });
    }

    /** The longest gap that has ended since the last call. */
    public long takeLongestGapNanos() {
        collectGap();
        long longest = gapSinceTakenNanos;
        gapSinceTakenNanos = 0;
        return longest;
    }

    public void figure(String name, Object value) {
        summary.figure(name, value);
    }

    /** Counts a broken promise that the checker cannot see. */
    public void violation(String what) {
        summary.violations++;
        Progress.say("violation: " + what);
    }

    /** With the ids that this run gave them. */
    public List<OpenOrder> openOrders() {
        return listedOrders().stream().map(placed::asSent).toList();
    }

    private List<OpenOrder> listedOrders() {
        List<OpenOrder> orders = new ArrayList<>();
        load.call(client -> client.listOrders(orders::add));
        return orders;
    }

    /** Whether the ledger holds everything that funds has seen of the shards' results. */
    public boolean isSettled() {
        return load.call(Client::progress).settled();
    }

    /** Stops the traffic, and checks its record against the cluster's listings, its ledger and its files. */
    public Summary finish() {
        if (isCutShort) {
            target.unexpectedExits().forEach(this::violation);
            return summary;
        }
        load.stopAt(System.nanoTime());
        if (!load.finishSchedule(OVERDUE_GRACE)) {
            Progress.say("the cluster did not keep up: messages that were overdue at the end were not sent");
            figure("fell_behind", true);
        }
        if (!load.drain()) {
            return abandon(load.inFlight() + " requests still had no result when results stopped coming");
        }
        summary.add(load.summary());
        target.followPromotion();
        // A scenario may have counted those of its own faults.
        if (elections != null && !summary.hasFigure("elections")) {
            elections.soFar().ifPresent(count -> figure("elections", count));
        }
        figure("generator_gc_ms", collectedMillis() - collectedBeforeMillis);
        Latency result = summary.latency("result");
        Progress.say(String.format(
                Locale.ROOT,
                "answered %,d a second; result p50 %,d us, p99 %,d us; send lag p99 %,d us",
                summary.rate(),
                result.percentileMicros(50),
                result.percentileMicros(99),
                summary.latency("send_lag").percentileMicros(99)));
        Progress.say("checking balances, open orders, the ledger and the cluster's files");
        try {
            checkEverything();
        } catch (CommandException | ClientException e) {
            violation("the check could not finish: " + e.getMessage());
        }
        target.unexpectedExits().forEach(this::violation);
        return summary;
    }

    /** Ends a run that has failed, with the figures and the violations found so far. */
    public Summary abandon(String cause) {
        violation(cause);
        cutShort();
        return summary;
    }

    /** Ends the traffic without waiting for its results, and checks its record as far as it goes. */
    public void cutShort() {
        if (isCutShort) {
            return;
        }
        isCutShort = true;
        load.stopAt(System.nanoTime());
        load.disconnect();
        summary.add(load.summary());
        target.unexpectedExits().forEach(this::violation);
        load.endRecord();
        judge(checker.finish().historyVerdict());
    }

    @Override
    public void close() {
        try (load) {
            checker.close();
        }
    }

    /** A cancel of nothing shows each pair's {@code pair_seq}, and the ledger its {@code trade_seq}. */
    private void findOrigin() {
        load.cancel(population.listing().pairs().stream()
                .map(pair -> new OpenOrder(1, 1, pair.id(), Side.BUY, new OrderState("", 0, 0, 0, 0), 0))
                .toList());
        if (!Wait.until(SETTLING, this::isSettled)) {
            throw new CommandException("settlement has not caught up with what came before this run");
        }
        target.readTrades(origin::include);
    }

    private void checkEverything() {
        if (settings.cancelEverything) {
            load.cancel(openOrders());
        }
        long sinceNanos = System.nanoTime();
        if (!Wait.until(SETTLING, this::isSettled)) {
            violation("settlement did not catch up");
        }
        figure("settled_after_ms", (System.nanoTime() - sinceNanos) / 1_000_000);
        CompletableFuture<List<String>> audit = CompletableFuture.supplyAsync(target::audit);
        load.endRecord();
        FinalState state = checker.finish();
        figure("history_checked_after_ms", (System.nanoTime() - sinceNanos) / 1_000_000);
        Closing closing = new Closing(state, placed::asSent);
        load.call(closing::list);
        load.disconnect();
        load.forEachTradedFixOrder(placed::addTraded);
        target.readTrades(trade -> placed.asSent(trade, () -> origin.renumber(trade, closing::ledgerTrade)));
        judge(state.verdict());
        figure("listings_checked_after_ms", (System.nanoTime() - sinceNanos) / 1_000_000);
        if (closing.unsettledRows() > 0) {
            violation(closing.unsettledRows() + " balances are unsettled although settlement has caught up");
        }
        if (settings.cancelEverything && closing.lockedRows() > 0) {
            violation(closing.lockedRows() + " balances have money locked after every order was cancelled");
        }
        Futures.join(audit).forEach(problem -> violation("audit: " + problem));
        figure("audited_after_ms", (System.nanoTime() - sinceNanos) / 1_000_000);
    }

    private void judge(Verdict verdict) {
        verdict.examples().forEach(example -> Progress.say("violation: " + example));
        summary.violations += verdict.violations();
        figure("checked_requests", verdict.requests());
        figure("checked_reads", verdict.reads());
        figure("inconclusive_checks", verdict.inconclusive());
    }

    private static long collectedMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                // ZGC also reports its concurrent cycles, which stop nothing.
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    private void collectGap() {
        long recent = load.takeRecentGapNanos();
        gapSinceReportNanos = Math.max(gapSinceReportNanos, recent);
        gapSinceTakenNanos = Math.max(gapSinceTakenNanos, recent);
    }

    private void reportProgress() {
        long nowNanos = System.nanoTime();
        if (nowNanos - reportedNanos >= REPORT_NANOS) {
            long results = load.results();
            collectGap();
            Progress.say(String.format(
                    Locale.ROOT,
                    "%6.0f s: %,.0f results a second, %,d waiting, %,d refused, gap %,d ms, %,d violations%s",
                    (nowNanos - measureFromNanos) / 1e9,
                    (results - reportedResults) * 1e9 / (nowNanos - reportedNanos),
                    load.inFlight(),
                    load.refusals(),
                    gapSinceReportNanos / 1_000_000,
                    summary.violations + checker.violationCount(),
                    load instanceof Fleet fleet
                            ? String.format(Locale.ROOT, ", checked up to %.1f s ago", fleet.checkLagNanos() / 1e9)
                            : ""));
            gapSinceReportNanos = 0;
            reportedNanos = nowNanos;
            reportedResults = results;
        }
    }
}
