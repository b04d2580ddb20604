package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import kestrel.client.ClientException;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.protocol.Allowance;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Sites;
import kestrel.protocol.Words;
import kestrel.protocol.client.Closure;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.operate.SetHalted;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteRequest.Kind;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * One seed's story of two sites and a witness. Whatever it is, the first site confirms nothing that was sent after the standby began to
 * lead, and the site that is live in the end has every deposit and freeze that either confirmed.
 */
public final class TwoSites {
    private static final Duration PATIENCE = Duration.ofSeconds(40);
    private static final Duration GLANCE = Duration.ofMillis(10);
    private static final long PAIRING = 7;

    enum Story {
        PLANNED,
        FORCED,
        /** One operator detaches the standby while another promotes it. */
        RIVALS,
        /** The witness is lost for a while, and then the standby. */
        OUTAGES
    }

    private final long seed;
    final World world;
    private final RandomGenerator random;
    final Duration lease;
    final Sites pair;
    final Pair market;
    final SimSite first;
    final SimSite standby;
    final SiteStorm storm;
    /** It knows only the first site's gateways. */
    final SiteClient loyal;

    private final SiteClient roaming;
    private final @Nullable SiteTrader trader;
    private long promotedAt = Long.MAX_VALUE;
    private boolean refused;

    private TwoSites(
            long seed,
            boolean withTrader,
            IntPredicate partitions,
            UnaryOperator<Tuning> standbyTuning,
            Run.@Nullable Trace trace) {
        this.seed = seed;
        world = new World(seed);
        random = world.newRandom();
        if (trace != null) {
            world.traceTo(trace.lines());
        }
        Scenario scenario = Stream.generate(() -> Scenario.draw(random, 0))
                .filter(drawn -> !withTrader || drawn.pairs() > 1)
                .filter(drawn -> partitions.test(drawn.partitions()))
                .findFirst()
                .orElseThrow();
        Blueprint blueprint = Blueprint.draw(scenario, Allowance.UNLIMITED, random);
        // A cursor must outlast the storm, so that a client which fails has been failed by the promotion.
        Tuning tuning = blueprint.spec().tuning().with(Setting.RESUME_GRACE_MS, 10 * PATIENCE.toMillis());
        ClusterSpec live = new ClusterSpec(
                blueprint.spec().id(), Blueprint.SECRET, blueprint.spec().processes(), tuning);
        List<ProcessSpec> far = live.processes().stream()
                .map(process -> process.movedTo(new Address("far-" + process.name(), 1), "far-" + process.name()))
                .toList();
        lease = Duration.ofMillis(random.nextInt(1000, 3000));
        pair = Sites.FIRST.paired(PAIRING, "witness", lease.toMillis());
        market = blueprint.listing().pairs().getFirst();
        Disk witness = new SimDisk(world.newRandom());
        first = new SimSite(world, blueprint, live, witness, mount -> new SiteSpec(_ -> mount, History.UNKNOWN, null));
        standby = new SimSite(
                world,
                blueprint,
                new ClusterSpec(live.id(), "another secret", far, standbyTuning.apply(tuning)),
                witness,
                mount -> new SiteSpec(
                        _ -> mount,
                        History.UNKNOWN,
                        new SiteSpec.Standby(
                                1, PAIRING, live, blueprint.venue().placement().twins(), List.of(), () -> mount)));
        storm = new SiteStorm(world, first, standby, lease);
        loyal = new SiteClient(world, market, first.gateways(), 0);
        roaming = new SiteClient(world, market, bothSites(), 1);
        Lateness lateness = new Lateness(() -> List.of(first.currentLogs(), standby.currentLogs()));
        trader = withTrader ? new SiteTrader(world, blueprint, bothSites(), lateness) : null;
    }

    public static Result forSeed(long seed, Run.@Nullable Trace trace) {
        return forSeed(seed, true, trace);
    }

    static Result forSeed(long seed, boolean withTrader, Run.@Nullable Trace trace) {
        TwoSites sites = new TwoSites(seed, withTrader, _ -> true, UnaryOperator.identity(), trace);
        Story story = Dice.pick(
                sites.random,
                List.of(Story.PLANNED, Story.FORCED, Story.FORCED, Story.FORCED, Story.RIVALS, Story.OUTAGES));
        sites.world.note("run", story + ", with a lease of " + sites.lease.toMillis() + " ms");
        return sites.play(
                switch (story) {
                    case PLANNED -> TwoSites::handOver;
                    case FORCED -> TwoSites::seize;
                    case RIVALS -> TwoSites::detachAndSeize;
                    case OUTAGES -> TwoSites::loseOneAtATime;
                });
    }

    /** The story begins once the standby is attached and ready. */
    static Result forStory(long seed, Consumer<TwoSites> story) {
        return forStory(seed, _ -> true, story);
    }

    static Result forStory(long seed, IntPredicate partitions, Consumer<TwoSites> story) {
        return forStory(seed, partitions, UnaryOperator.identity(), story);
    }

    static Result forStory(
            long seed, IntPredicate partitions, UnaryOperator<Tuning> standbyTuning, Consumer<TwoSites> story) {
        return new TwoSites(seed, false, partitions, standbyTuning, null).play(story);
    }

    private Result play(Consumer<TwoSites> story) {
        try {
            insist(
                    first,
                    Kind.PAIR,
                    () -> isAt(Sites.Stage.ATTACHED) && !loyal.bids.isEmpty() && !roaming.bids.isEmpty());
            await(
                    "the standby to be ready",
                    () -> standby.count(status -> status.obstacle().isEmpty()) == ClusterSpec.MEMBERS);
            var _ = answer(loyal::leaveUnwatchedOrders);
            long since = world.nanos();
            await("the standby to have those", () -> SiteClient.isAfter(loyal.deposits, since));
            if (trader != null) {
                await("the trader to begin", trader::hasTradedAndWithdrawn);
            }
            story.accept(this);
            return result(Result.Ending.CHECKED, "");
        } catch (RuntimeException failure) {
            return result(Result.Ending.FAILED, Result.explain(failure));
        }
    }

    private void handOver() {
        rage();
        insist(standby, Kind.HAND_OVER, this::isPromoted);
        reckon(false);
    }

    void seize() {
        rage();
        storm.loseFirstSite();
        runFor(Dice.millis(random, 1, (double) lease.toMillis()));
        insist(standby, Kind.SEIZE, this::isPromoted);
        runFor(lease.multipliedBy(2));
        reckon(true);
    }

    private void detachAndSeize() {
        rage();
        storm.cutSites();
        long seizeAt = world.nanos() + Dice.millis(random, 1, 3000).toNanos();
        long detachAt = world.nanos() + Dice.millis(random, 1, 300).toNanos();
        await("one of the operators to win", () -> {
            if (world.nanos() >= detachAt) {
                first.ask(new SiteRequest(Kind.DETACH, pair), _ -> {});
            }
            if (world.nanos() >= seizeAt) {
                standby.ask(new SiteRequest(Kind.SEIZE, pair), why -> refused |= why.equals(SiteStatus.DETACHED));
            }
            return isPromoted() || (refused && SiteClient.isAfter(loyal.deposits, detachAt));
        });
        runFor(lease.multipliedBy(2));
        reckon(isPromoted());
    }

    private void loseOneAtATime() {
        storm.loseWitness(first);
        storm.loseWitness(standby);
        requireTrading("without the witness");
        storm.heal();
        runFor(lease);

        storm.cutSites();
        long cutAt = world.nanos();
        requireTrading("without the standby");
        if (SiteClient.isAfter(loyal.deposits, cutAt) || SiteClient.isAfter(loyal.freezes, cutAt)) {
            throw new Failure("a deposit or a freeze was confirmed while the standby was away");
        }
        insist(first, Kind.DETACH, () -> SiteClient.isAfter(loyal.deposits, cutAt));
        storm.heal();
        await("the standby to be attached again", () -> isAt(Sites.Stage.ATTACHED));
        await(
                "every log of the standby to be trimmed",
                () -> Trimming.stuckLogs(standby.machines).isEmpty());
        insist(standby, Kind.HAND_OVER, this::isPromoted);
        reckon(false);
    }

    private void requireTrading(String when) {
        for (int leases = 0; leases < 3; leases++) {
            long since = world.nanos();
            runFor(lease);
            if (first.count(status -> status.part() == SiteStatus.Part.LEADS) == 0) {
                throw new Failure("the first site stopped " + when);
            }
            await("orders to be taken " + when, () -> SiteClient.isAfter(loyal.bids, since));
        }
    }

    /** The storm goes on into the promotion. A cut that outlasts it could keep the standby from ever having two members. */
    private void rage() {
        storm.start();
        runFor(Dice.millis(random, 100, 3000));
        world.after(3 * lease.toNanos(), storm::stop);
        world.after(PATIENCE.toNanos() / 2, storm::heal);
    }

    void reckon(boolean forced) {
        storm.stop();
        storm.heal();
        if (forced) {
            await("the client of both sites to be told", () -> roaming.failure() != null);
        } else {
            long since = world.nanos();
            await(
                    "the client of both sites to go on",
                    () -> roaming.failure() != null
                            || (SiteClient.isAfter(roaming.bids, since)
                                    && SiteClient.isAfter(roaming.deposits, since)));
        }
        ClientException failure = roaming.failure();
        if (failure != null && !(forced && failure.code().equals(Words.of(Closure.HISTORY_ENDED)))) {
            throw new Failure("the client of both sites failed", failure);
        }
        SiteClient late = new SiteClient(world, market, (isPromoted() ? standby : first).gateways(), 2);
        Listing listing = answer(() -> late.client().venue()).listing();
        if (listing.isHalted() != forced || (listing.history() != History.FIRST) != forced) {
            throw new Failure("the venue is in history " + listing.history()
                    + (listing.isHalted() ? ", and halted" : ", and open"));
        }
        var _ = answer(() -> late.client().operate(new SetHalted(false)));
        List<OpenOrder> unwatched = new ArrayList<>();
        var _ = answer(() -> {
            unwatched.clear();
            return late.client().listOrders(unwatched::add);
        });
        unwatched.removeIf(order -> order.price() != SiteClient.UNWATCHED_TICKS);
        if (unwatched.size() != (forced ? 0 : 2)) {
            throw new Failure("of the quote and the guarded order, these are open: " + unwatched);
        }
        await("the live site to trade", () -> !late.bids.isEmpty() && !late.deposits.isEmpty());
        await(
                "the live site to be whole",
                () -> (isPromoted() ? standby : first).machines.stream().allMatch(Machine::isLive));
        await(
                "every log's start to move",
                () -> Trimming.stuckLogs((isPromoted() ? standby : first).machines)
                        .isEmpty());
        requireKept(late, List.of(loyal, roaming), forced);
        if (trader != null) {
            trader.reckon(this, late, !forced);
        }
    }

    private void requireKept(SiteClient reader, List<SiteClient> clients, boolean mayLackOrders) {
        for (SiteClient client : clients) {
            client.stop();
            Set<Long> deposits = new TreeSet<>(client.deposits.keySet());
            Set<Long> freezes = new TreeSet<>(client.freezes.keySet());
            Set<Long> bids = new TreeSet<>(client.bids.keySet());
            var _ = answer(() -> reader.client().listBalances(balance -> deposits.remove(balance.account())));
            answer(() -> reader.client().venue()).frozen().forEach(freezes::remove);
            var _ = answer(() -> reader.client().listOrders(order -> {
                if (order.account() == client.bidder) {
                    bids.remove(order.clientOrderId());
                }
            }));
            if (!deposits.isEmpty() || !freezes.isEmpty() || (!mayLackOrders && !bids.isEmpty())) {
                throw new Failure("the live site lacks what was confirmed: deposits " + deposits + ", freezes "
                        + freezes + ", orders " + bids);
            }
        }
    }

    private List<Address> bothSites() {
        return Stream.concat(first.gateways().stream(), standby.gateways().stream())
                .toList();
    }

    boolean isAt(Sites.Stage stage) {
        return first.count(status ->
                        status.part() == SiteStatus.Part.LEADS && status.sites().stage() == stage)
                > 0;
    }

    boolean isPromoted() {
        return promotedAt != Long.MAX_VALUE;
    }

    void insist(SimSite site, Kind kind, BooleanSupplier isDone) {
        await(kind + " to be done", () -> {
            if (!isDone.getAsBoolean()) {
                site.ask(new SiteRequest(kind, pair), _ -> {});
                runFor(GLANCE.multipliedBy(5));
            }
            return isDone.getAsBoolean();
        });
    }

    <T> T answer(Supplier<CompletableFuture<T>> question) {
        return waits().answer(question);
    }

    void await(String goal, BooleanSupplier isReached) {
        waits().await(goal, isReached);
    }

    private Waits waits() {
        return new Waits(world, PATIENCE, () -> runFor(GLANCE), () -> first.describe() + standby.describe());
    }

    void runFor(Duration time) {
        for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
            world.runFor(GLANCE);
            if (!isPromoted() && standby.leads()) {
                promotedAt = world.nanos();
                world.note("run", "the promotion has returned");
            }
            if (loyal.isServedSince(promotedAt)) {
                throw new Failure(
                        "two live sites: the first confirmed a request that was sent after the standby began to lead");
            }
        }
    }

    private Result result(Result.Ending ending, String problem) {
        return new Result(
                seed,
                ending,
                problem,
                Duration.ofNanos(world.nanos()),
                loyal.accepted + roaming.accepted,
                loyal.fills + roaming.fills,
                Map.of(),
                world.rarePaths(),
                world.fingerprint());
    }
}
