package kestrel.simulator;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import kestrel.client.Checkpoint;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.observer.Statements;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.OpenOrder;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** A firm that trades some accounts through one gateway, and reads their balances through the other. */
final class Trader {
    static final String MISSED_FILL = "gets a fill from the ledger";
    static final String STARTS_AFRESH = "starts afresh, since its cursor has expired";

    private static final int MOST_BURST = 30;
    private static final long TIMER = 1;

    final ToldFills fills;
    final Hindsight hindsight;
    boolean crossesGaps = true;
    private final World world;
    private final Host host;
    private final Blueprint blueprint;
    private final Cluster cluster;
    private final Evidence evidence;
    private final CursorExpiryCheck grace;
    private final RandomGenerator random;
    private final Accounts accounts;
    private final RequestMix mix;
    private final Duration requestGap;
    private final int pairs;
    private final boolean meetsAuctions;
    private final boolean relists;
    private final RandomGenerator controlRandom;
    private final @Nullable ControlMix controlMix;
    final Statements statements = new Statements();

    /** The account that is cancelled on disconnect, or zero. */
    private final long guarded;

    /** When it stops for good, leaving that account's orders to a timer that is set once and must outlive any fault. */
    private long leaveAtNanos = Long.MAX_VALUE;

    private boolean timerLeft;
    private @Nullable Life life;
    private @Nullable Checkpoint checkpoint;
    private boolean trading;
    private boolean missedEvents;

    /** By shard, where a cursor that has expired was, until a new one has a place there. */
    private final Map<Integer, Long> expiredAt = new TreeMap<>();

    /** The shards in which its cursor has had a place. */
    private final Set<Integer> followed = new HashSet<>();

    Trader(
            World world,
            Scenario scenario,
            Cluster cluster,
            Evidence evidence,
            CursorExpiryCheck grace,
            Controls controls,
            int index) {
        this.grace = grace;
        this.world = world;
        this.cluster = cluster;
        blueprint = cluster.blueprint;
        this.evidence = evidence;
        host = world.host("trader-" + index);
        random = world.newRandom();
        long firstAccount = 1L + (long) index * scenario.accountsPerTrader();
        accounts = Accounts.range(firstAccount, firstAccount + scenario.accountsPerTrader() - 1);
        fills = new ToldFills(accounts);
        hindsight = new Hindsight(evidence, cluster.logs, accounts);
        mix = new RequestMix(random, firstAccount, scenario.accountsPerTrader(), scenario.pairs(), controls);
        pairs = scenario.pairs();
        meetsAuctions = controls.has(Feature.AUCTIONS);
        relists = controls.has(Feature.RELIST);
        controlRandom = controls.random().split();
        controlMix = controls.used() ? new ControlMix(controlRandom, mix, controls.has(Feature.EXPIRIES)) : null;
        guarded = controls.used() && controlRandom.nextInt(3) == 0 ? firstAccount : 0;
        if (guarded != 0) {
            evidence.timerStarted(guarded);
            // The first trader stays, to show that the cluster makes progress.
            leaveAtNanos = index == 0
                    ? leaveAtNanos
                    : controlRandom.nextLong(scenario.storm().toNanos());
        }
        requestGap = scenario.requestGap();
        start();
    }

    Host host() {
        return host;
    }

    /** Its first, if it has no timer of its own. Otherwise zero. */
    long unguardedAccount() {
        return guarded == 0 ? accounts.slices().getFirst().first() : 0;
    }

    /** Of its present life, if that is ready. */
    @Nullable
    Client client() {
        host.post(() -> {});
        return life == null || !life.client.isReady() ? null : life.client;
    }

    void trade(boolean on) {
        trading = on;
        host.post(() -> {});
    }

    /** Stops the process, and later starts another from the client's checkpoint. */
    void restart(Duration outage, boolean powerLost) {
        if (life == null || life.client.failure() != null) {
            return;
        }
        if (life.wasReady) {
            checkpoint = Checkpoint.fromBytes(life.client.checkpoint().toBytes());
        } else if (missedEvents) {
            life.giveUpCursor();
        }
        stop(powerLost);
        world.after(outage.toNanos(), this::start);
    }

    boolean isIdle() {
        return life != null && life.client.isReady() && life.client.outstanding() == 0;
    }

    /** Cancels the order if it is this trader's: by itself, by a mass cancel, or by letting a timer fire. */
    void cancel(OpenOrder order) {
        if (!accounts.contains(order.account())) {
            return;
        }
        Life running = Objects.requireNonNull(life);
        if (order.account() == guarded) {
            leaveAtNanos = 0;
        } else if (controlMix != null && controlRandom.nextInt(4) == 0) {
            running.send(new Request().massCancel(order.account(), mix.nextId(), Request.ALL_PAIRS));
        } else if (order.level()) {
            running.send(new Request().quote(order.account(), mix.nextId(), order.pair(), Ladder.EMPTY));
        } else {
            running.send(new Request().cancel(order.account(), mix.nextId(), order.pair(), order.clientOrderId()));
        }
        host.post(() -> {});
    }

    void requireTrueStatements() {
        List<String> problems = missedEvents ? List.of() : statements.problems();
        if (!problems.isEmpty()) {
            throw new Failure(host + " was told wrongly: " + problems.getFirst());
        }
    }

    CompletableFuture<Void> sync() {
        host.post(() -> {});
        return Objects.requireNonNull(life).client.sync();
    }

    @Override
    public String toString() {
        return host + ": "
                + (life == null ? "down" : life.client.outstanding() + " outstanding, " + life.client.describe());
    }

    private void start() {
        life = host.start(Life::new);
    }

    private void stop(boolean powerLost) {
        if (powerLost) {
            host.cutPower();
        } else {
            host.kill();
        }
        Objects.requireNonNull(life).reader.close();
        life = null;
    }

    private final class Life implements Agent, ReportListener {
        final Platform platform;
        final Client client;
        final Client reader;
        boolean guarding;
        boolean leaving;
        boolean wasReady = checkpoint != null;
        long sendAtNanos;

        Life(Platform platform) {
            this.platform = platform;
            int gateway = random.nextInt(Scenario.GATEWAYS);
            ClientOptions options =
                    blueprint.traderOptions(gateway).accounts(accounts).window(256);
            client = new Client(platform, checkpoint == null ? options : options.resume(checkpoint), this);
            reader = new Client(platform, blueprint.clientOptions(gateway + 1).accounts(Accounts.none()), _ -> {});
        }

        @Override
        public long step(long nowNanos) {
            wasReady |= client.isReady();
            boolean sends = trading && world.nanos() < leaveAtNanos;
            if (world.nanos() >= leaveAtNanos && !timerLeft && !leaving && isIdle()) {
                leaving = true;
                var _ = client.cancelAfter(guarded, TIMER, timeout()).whenComplete((_, failure) -> {
                    leaving = false;
                    timerLeft = failure == null;
                });
            }
            if (sends && guarded != 0 && !guarding) {
                guarding = true;
                var _ = client.cancelOnDisconnect(guarded, TIMER, timeout());
            }
            if (sends && nowNanos >= sendAtNanos) {
                sendAtNanos = nowNanos + Dice.gapNanos(random, requestGap);
                int burst = 1 + random.nextInt(random.nextInt(8) == 0 ? MOST_BURST : 3);
                for (int i = 0; i < burst && client.isReady(); i++) {
                    send(controlMix == null ? mix.next() : controlMix.next(platform.wallMicros()));
                }
            }
            long dueNanos = Math.min(client.step(nowNanos), reader.step(nowNanos));
            return sends ? Math.min(dueNanos, sendAtNanos) : dueNanos;
        }

        @Override
        public void onReport(Report report) {
            // With no checkpoint, its next life could hear this again.
            wasReady = true;
            if (report.event == Event.REVERSAL) {
                fills.heard(report);
                return;
            }
            evidence.clockReads(platform.wallMicros());
            evidence.heard(host, report);
            hindsight.heard(report);
            statements.heard(report);
            if (report.event == Event.FILL) {
                fills.heard(report);
            }
            if (report.missed != null) {
                world.note(host.name(), MISSED_FILL);
            }
            if (controlMix != null) {
                controlMix.heard(report);
                if (trading && controlRandom.nextInt(25) == 0) {
                    controlMix.ask(statements, reader, report.account, pairs);
                }
            }
            int origin = relists && report.pair >= 0
                    ? client.markets().pair(report.pair).origin()
                    : report.pair;
            statements.firstListedAs(report.pair, origin);
            mix.heard(report, origin);
            if (report.event == Event.FILL && random.nextInt(3) == 0) {
                evidence.read(reader, report.account);
            }
        }

        @Override
        public void onNotice(Notice notice) {
            if (notice instanceof Notice.PhaseChanged) {
                evidence.clockReads(platform.wallMicros());
                evidence.heard(host, notice);
            }
        }

        /** A client that stays away for longer than the logs are kept gets only its fills. */
        @Override
        public boolean onGap(Gap gap) {
            grace.requireOver(host.name(), client.cursor(), gap.toString());
            if (crossesGaps) {
                fillIn(gap.shard(), client.cursor().position(gap.shard()), gap.toMicros(), Long.MAX_VALUE);
            }
            return crossesGaps;
        }

        /** If the ledger cannot stand in for the logs, it is told so, and has to start afresh. */
        @Override
        public void onFailure(ClientException failure) {
            if (!failure.code().equals("cursor_expired")) {
                throw failure;
            }
            grace.requireOver(host.name(), client.checkpoint().cursor(), String.valueOf(failure.getMessage()));
            world.note(host.name(), STARTS_AFRESH);
            fills.cursorLost();
            hindsight.sessionLost();
            giveUpCursor();
            world.after(0, () -> {
                checkpoint = null;
                stop(false);
                start();
            });
        }

        @Override
        public void onCursor(ReportCursor cursor) {
            for (int shard = 0; meetsAuctions && shard < cursor.shards(); shard++) {
                if (cursor.position(shard) != ReportCursor.UNSET && followed.add(shard)) {
                    cluster.readLogs();
                    hindsight.recallPhases(shard, cursor.position(shard));
                }
            }
            for (int shard : List.copyOf(expiredAt.keySet())) {
                if (cursor.position(shard) != ReportCursor.UNSET) {
                    fillIn(
                            shard,
                            Objects.requireNonNull(expiredAt.remove(shard)),
                            Long.MAX_VALUE,
                            cursor.position(shard));
                }
            }
        }

        void giveUpCursor() {
            ReportCursor cursor = client.cursor();
            for (int shard = 0; shard < cursor.shards(); shard++) {
                expiredAt.putIfAbsent(shard, cursor.position(shard));
            }
        }

        private void fillIn(int shard, long from, long toMicros, long toPosition) {
            missedEvents = true;
            cluster.readLogs();
            evidence.clockReads(platform.wallMicros());
            hindsight.fillIn(shard, from, toMicros, toPosition);
        }

        private Duration timeout() {
            return Dice.millis(controlRandom, 110, 1000);
        }

        /** The mixes know a pair by its first id, as a firm knows it by name. */
        void send(Request wanted) {
            Request request = wanted;
            if (relists && wanted.pair != Request.ALL_PAIRS && client.isReady()) {
                request = new Request().copyFrom(wanted);
                request.pair = client.markets()
                        .pairOrCode(client.markets().pair(wanted.pair).name());
            }
            if (client.offer(request, 0)) {
                evidence.clockReads(platform.wallMicros());
                evidence.sent(host, request);
                hindsight.sent(request);
            }
        }
    }
}
