package kestrel.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import kestrel.protocol.Allowance;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import kestrel.simulator.TapedThread.Event;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** Runs firms against a simulated venue through one {@link TapedThread}, and hands out every event that the thread has had. */
public final class FixRecording {
    /** Where the firms log on, and with what. */
    public static final Address ADDRESS = new Address(TapedThread.HOST, FixGateway.PORT);

    public static final String KEY = Blueprint.KEY;
    public static final String SECRET = Blueprint.SECRET;

    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final byte[] NO_FRAME = {};

    public interface Tape {
        void add(Event event, long value, byte[] frame);
    }

    private final World world = new World(1);
    private final ArrayDeque<Runnable> arrived = new ArrayDeque<>();
    private final TapedThread thread;
    private final Tape tape;
    private long nextTurnNanos;

    /** Starts the venue, and makes the deposits. */
    public FixRecording(Listing listing, List<Call.Transfers.Row> deposits, Tape tape) {
        this.tape = tape;
        thread = new TapedThread(listing, () -> {});
        Cluster cluster = new Cluster(world, blueprint(listing, world));
        Host host = world.host("desk");
        Client desk = host.start(platform ->
                new Client(platform, cluster.blueprint.clientOptions(1).accounts(Accounts.none()), _ -> {}));
        await(cluster::isLive);
        CompletableFuture<TransferBatch.Result> funded = new CompletableFuture<>();
        host.post(() -> {
            var _ = desk.transfer(new TransferBatch("opening", deposits), _ -> {})
                    .thenAccept(funded::complete);
        });
        await(funded::isDone);
    }

    /**
     * Runs until the firms have sent so many requests. What arrives waits for the thread's next turn, as it would on a busy one.
     *
     * @return the thread, for its digests
     */
    public TapedThread run(Function<Platform, Agent> firms, LongSupplier sent, long requests, Duration turn) {
        var _ = world.host(TapedThread.HOST).<Agent>start(platform -> {
            thread.dialer = (link, address) -> link.simulated = platform.network().connect(address, new Tap(link));
            platform.network().listen(ADDRESS, () -> new Tap(null));
            return nowNanos -> step(nowNanos, sent.getAsLong(), turn);
        });
        var _ = world.host("firms").start(firms::apply);
        await(() -> sent.getAsLong() >= requests);
        return thread;
    }

    static Blueprint blueprint(Listing listing, World world) {
        Duration none = Duration.ZERO;
        Scenario scenario = new Scenario(
                1, 4, listing.shards(), 2, 1, 1, none, none, none, List.of(), false, false, Tuning.DEFAULT);
        Blueprint drawn = Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom());
        // The id chooses the usual work budget, and no hasty helper.
        return new Blueprint(
                new ClusterSpec(6, SECRET, drawn.spec().processes(), Tuning.DEFAULT),
                drawn.venue().withListing(listing).withRulebook(Rulebook.LATEST));
    }

    private long step(long nowNanos, long sent, Duration turn) {
        if (nowNanos >= nextTurnNanos) {
            play(Event.TIME, nowNanos, NO_FRAME);
            while (!arrived.isEmpty()) {
                arrived.remove().run();
            }
            for (boolean isDue = true; isDue; ) {
                isDue = play(Event.STEP, sent, NO_FRAME);
            }
            nextTurnNanos = nowNanos + turn.toNanos();
        }
        return nextTurnNanos;
    }

    private boolean play(Event event, long value, byte[] frame) {
        tape.add(event, value, frame);
        return thread.take(event, value, frame, frame.length);
    }

    private void await(BooleanSupplier condition) {
        if (!world.runUntil(condition, PATIENCE)) {
            throw new Failure("the recording has stopped short");
        }
    }

    /** Listens to a simulated connection on the thread's behalf. A firm's has no link until it is accepted. */
    private final class Tap implements Connection.Listener {
        private TapedThread.@Nullable Link link;

        Tap(TapedThread.@Nullable Link link) {
            this.link = link;
        }

        @Override
        public void onOpen(Connection connection) {
            connection.limitFrames(Integer.MAX_VALUE);
            arrived.add(() -> {
                if (link == null) {
                    play(Event.ACCEPT, 0, NO_FRAME);
                    link = thread.links.getLast();
                    link.simulated = connection;
                } else {
                    play(Event.OPEN, link.number, NO_FRAME);
                }
            });
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
            arrived.add(() -> play(Event.FRAME, requireNonNull(link).number, frame));
        }

        @Override
        public void onClose(String cause) {
            arrived.add(() -> play(Event.CLOSE, requireNonNull(link).number, NO_FRAME));
        }
    }
}
