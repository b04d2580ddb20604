package kestrel.simulator;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import kestrel.client.Checkpoint;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** A firm that trades some accounts through one gateway, and reads their balances through the other. */
final class Trader {
    private static final int MOST_BURST = 30;

    private final World world;
    private final Host host;
    private final Blueprint blueprint;
    private final Evidence evidence;
    private final Grace grace;
    private final RandomGenerator random;
    private final Accounts accounts;
    private final RequestMix mix;
    private final Duration requestGap;
    private @Nullable Life life;
    private @Nullable Checkpoint checkpoint;
    private boolean trading;

    Trader(World world, Scenario scenario, Blueprint blueprint, Evidence evidence, Grace grace, int index) {
        this.grace = grace;
        this.world = world;
        this.blueprint = blueprint;
        this.evidence = evidence;
        host = world.host("trader-" + index);
        random = world.newRandom();
        long firstAccount = 1L + (long) index * scenario.accountsPerTrader();
        accounts = Accounts.range(firstAccount, firstAccount + scenario.accountsPerTrader() - 1);
        mix = new RequestMix(random, firstAccount, scenario.accountsPerTrader(), scenario.pairs());
        requestGap = scenario.requestGap();
        start();
    }

    Host host() {
        return host;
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
        }
        stop(powerLost);
        world.after(outage.toNanos(), this::start);
    }

    boolean isIdle() {
        return life != null && life.client.isReady() && life.client.outstanding() == 0;
    }

    /** Cancels the order if it is this trader's. */
    void cancel(OpenOrder order) {
        if (accounts.contains(order.account())) {
            Objects.requireNonNull(life)
                    .send(new Request().cancel(order.account(), mix.nextId(), order.pair(), order.clientOrderId()));
            host.post(() -> {});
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
        final Client client;
        final Client reader;
        boolean wasReady = checkpoint != null;
        long sendAtNanos;

        Life(Platform platform) {
            int gateway = random.nextInt(Scenario.GATEWAYS);
            ClientOptions options =
                    blueprint.clientOptions(gateway).accounts(accounts).window(256);
            client = new Client(platform, checkpoint == null ? options : options.resume(checkpoint), this);
            reader = new Client(platform, blueprint.clientOptions(gateway + 1).accounts(Accounts.none()), _ -> {});
        }

        @Override
        public long step(long nowNanos) {
            wasReady |= client.isReady();
            if (trading && nowNanos >= sendAtNanos) {
                sendAtNanos = nowNanos + Dice.gapNanos(random, requestGap);
                int burst = 1 + random.nextInt(random.nextInt(8) == 0 ? MOST_BURST : 3);
                for (int i = 0; i < burst && client.isReady(); i++) {
                    send(mix.next());
                }
            }
            long dueNanos = Math.min(client.step(nowNanos), reader.step(nowNanos));
            return trading ? Math.min(dueNanos, sendAtNanos) : dueNanos;
        }

        @Override
        public void onReport(Report report) {
            evidence.heard(host, report);
            mix.heard(report);
            if (report.event == Event.FILL && random.nextInt(3) == 0) {
                evidence.read(reader, report.account);
            }
        }

        /** A client that stays away for longer than the logs are kept is told so, and has to start afresh. */
        @Override
        public void onFailure(ClientException failure) {
            if (!failure.code().equals("cursor_expired")) {
                throw failure;
            }
            grace.requireOver(host.name(), client.checkpoint().cursor(), failure);
            evidence.missedReports();
            world.after(0, () -> {
                checkpoint = null;
                stop(false);
                start();
            });
        }

        void send(Request request) {
            if (client.offer(request, 0)) {
                evidence.sent(host, request);
            }
        }
    }
}
