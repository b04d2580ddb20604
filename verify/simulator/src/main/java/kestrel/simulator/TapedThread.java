package kestrel.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import kestrel.fix.SessionQuotas;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.OffloadThread;
import kestrel.platform.Platform;
import kestrel.platform.SpareThread;
import kestrel.platform.Tls;
import kestrel.platform.Worker;
import kestrel.protocol.Listing;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's FIX thread that meets the world only through {@link Event}s. It is deterministic, so the events of a {@link FixRecording}
 * can be played to it again with no venue, and its own work be timed.
 */
public final class TapedThread implements Platform, Network {
    static final String HOST = "fix";

    public enum Event {
        /** Sets the clock to the value. */
        TIME,
        /** The value counts the requests that firms have sent so far. */
        STEP,
        /** A firm connects, and gets the next number. For the rest, the value is a connection's number. */
        ACCEPT,
        OPEN,
        FRAME,
        CLOSE
    }

    /** Of all that it has sent. */
    public final CRC32C toFirms = new CRC32C();

    public final CRC32C toVenue = new CRC32C();

    final List<Link> links = new ArrayList<>();

    /** Is told of each connection that the thread makes. */
    BiConsumer<Link, Address> dialer = (_, _) -> {};

    private final RandomGenerator random = new SplittableRandom(1);
    private final long startMicros;
    private final Runnable clockReading;
    private final FixGateway gateway;
    private @Nullable Supplier<Connection.Listener> acceptor;
    private long nanos;

    /** While it is being recorded, it passes what is sent on to a simulated connection. */
    final class Link implements Connection {
        final int number = links.size();
        final Listener listener;
        private final CRC32C digest;

        @Nullable
        Connection simulated;

        Link(Listener listener, CRC32C digest) {
            this.listener = listener;
            this.digest = digest;
            links.add(this);
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            digest.update(bytes, offset, length);
            if (simulated != null) {
                simulated.send(bytes, offset, length);
            }
        }

        @Override
        public void flush() {}

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public void limitFrames(int maxBytes) {}

        @Override
        public void pauseReading(boolean paused) {
            if (simulated != null) {
                simulated.pauseReading(paused);
            }
        }

        @Override
        public void close() {
            if (simulated != null) {
                simulated.close();
            }
        }
    }

    /** {@code clockReading} runs whenever the time is asked for, so that the caller can add what a real clock costs. */
    public TapedThread(Listing listing, Runnable clockReading) {
        World world = new World(1);
        Blueprint blueprint = FixRecording.blueprint(listing, world);
        startMicros = world.trueWallMicros();
        this.clockReading = clockReading;
        gateway = new FixGateway(
                this,
                listener -> listener.accept(blueprint.venue()),
                listener -> listener.accept(true),
                HOST,
                new SessionQuotas(Long.MAX_VALUE),
                key -> blueprint.clientOptions(0, key).keepsFirstGateway());
    }

    /** Returns whether a step has left work that is due at once. */
    public boolean take(Event event, long value, byte[] frame, int length) {
        switch (event) {
            case TIME -> nanos = value;
            case STEP -> {
                return gateway.step(nanos) <= nanos;
            }
            case ACCEPT -> open(new Link(requireNonNull(acceptor).get(), toFirms));
            case OPEN -> open(links.get((int) value));
            case FRAME -> links.get((int) value).listener.onFrame(frame, 0, length);
            case CLOSE -> links.get((int) value).listener.onClose("closed");
        }
        return false;
    }

    private static void open(Link link) {
        link.listener.onOpen(link);
    }

    @Override
    public void listen(Address address, Supplier<Connection.Listener> listeners) {
        acceptor = listeners;
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        Link link = new Link(listener, toVenue);
        dialer.accept(link, address);
        return link;
    }

    @Override
    public Network secured(Tls tls) {
        return this;
    }

    @Override
    public void requireOwnThread() {}

    @Override
    public long nanos() {
        clockReading.run();
        return nanos;
    }

    @Override
    public long wallMicros() {
        return startMicros + nanos() / 1000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Worker newWorker(String name) {
        throw new UnsupportedOperationException("a FIX thread has no workers");
    }

    @Override
    public OffloadThread newOffloadThread(String name) {
        return OffloadThread.NONE;
    }

    @Override
    public SpareThread newSpareThread(String name) {
        return SpareThread.NONE;
    }

    @Override
    public long heapBytes() {
        return Long.MAX_VALUE;
    }

    /** It tells only of sessions that it drops. */
    @Override
    public void note(String message) {
        throw new Failure(message);
    }
}
