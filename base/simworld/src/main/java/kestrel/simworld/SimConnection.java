package kestrel.simworld;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import kestrel.platform.Connection;
import kestrel.platform.Knobs;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the packets that it has sent and that have yet to arrive. */
final class SimConnection implements Connection {
    /** Frames are delivered at an offset, as from a real buffer, to catch code that assumes zero. */
    private static final int HEADER_BYTES = 4;

    private static final byte SPOILED = (byte) 0xDB;

    private enum Kind {
        OPEN,
        FRAME,
        CLOSE
    }

    private static final class Packet {
        final Kind kind;
        long arrivalNanos;
        final byte[] bytes;

        Packet(Kind kind, long arrivalNanos, byte[] bytes) {
            this.kind = kind;
            this.arrivalNanos = arrivalNanos;
            this.bytes = bytes;
        }
    }

    private static final byte[] NOTHING = {};

    private final World world;
    private final SimNetwork network;
    private final SimProcess process;
    private final Supplier<Listener> listeners;
    private final List<byte[]> queued = new ArrayList<>();
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private final ArrayDeque<Packet> arrived = new ArrayDeque<>();
    private @Nullable Listener listener;
    private @Nullable SimConnection peer;
    private boolean open;
    private boolean closed;
    private boolean transmitting;
    private boolean readPosted;
    private boolean readingPaused;
    private int frameLimit = FIRST_FRAME_LIMIT;
    private long unreadByPeerBytes;
    private long lastArrivalNanos;
    private long dueNanos;
    private boolean heldBack;
    double qb, qt; String key;

    SimConnection(World world, SimProcess process, Supplier<Listener> listeners) {
        this.world = world;
        this.network = world.network();
        this.process = process;
        this.listeners = listeners;
        process.opened(this);
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        process.requireOwnThread();
        if (!open) {
            return;
        }
        byte[] frame = new byte[HEADER_BYTES + length];
        System.arraycopy(bytes, offset, frame, HEADER_BYTES, length);
        if (queued.isEmpty()) {
            process.flushLater(this);
        }
        queued.add(frame);
        qb += length; qt += (double) length * world.nanos();
        unreadByPeerBytes += frame.length;
    }

    @Override
    public void flush() {
        process.requireOwnThread();
        if (queued.isEmpty() || heldBack) {
            return;
        }
        if (world.nanos() >= dueNanos) {
            write();
            return;
        }
        heldBack = true;
        world.after(dueNanos - world.nanos(), () -> {
            heldBack = false;
            flush();
        });
    }

    private void write() {
        if (queued.isEmpty()) {
            return;
        }
        if (network.leastGapNanos() > 0) {
            dueNanos = process.pacer.onWrite(world.nanos(), network.leastGapNanos(), dueNanos);
        }
        host().packets().sendTo(Objects.requireNonNull(peer).host().packets());
        if (key == null) key = host().name() + ">" + peer.host().name();
        double[] h = Packets.HOLDS.computeIfAbsent(key, _ -> new double[3]);
        h[0]++; h[1] += qb; h[2] += qb * world.nanos() - qt; qb = 0; qt = 0;
        long arrivalNanos = nextArrivalNanos();
        for (byte[] frame : queued) {
            if (!host().name().startsWith("client") && !peer.host().name().startsWith("client")) Packets.FRAMES[frame[4] & 255]++;
            world.witness(Arrays.hashCode(frame));
            arrivalNanos = Math.max(arrivalNanos, network.passedAtNanos(host(), peer.host(), frame.length));
            lastArrivalNanos = arrivalNanos;
            dispatch(new Packet(Kind.FRAME, arrivalNanos, frame));
            if (queued.size() > 1 && network.toss() && network.toss()) {
                arrivalNanos = nextArrivalNanos();
            }
        }
        queued.clear();
    }

    @Override
    public long paceNanos() {
        return Knobs.FIXED > 0 ? network.leastGapNanos() : process.pacer.gapNanos(network.leastGapNanos());
    }

    @Override
    public long unsentBytes() {
        return Math.max(0, unreadByPeerBytes - network.windowBytes());
    }

    @Override
    public void limitFrames(int maxBytes) {
        frameLimit = maxBytes;
    }

    @Override
    public void pauseReading(boolean paused) {
        process.requireOwnThread();
        readingPaused = paused;
        readLater();
    }

    @Override
    public void close() {
        process.requireOwnThread();
        if (!closed) {
            write();
            abandon(true);
        }
    }

    boolean leadsTo(Host other) {
        return peer != null && peer.host() == other;
    }

    Host host() {
        return process.host();
    }

    /** Completes the handshake with the end that a listener has just made. */
    void join(SimConnection callee) {
        peer = callee;
        callee.peer = this;
        network.opened(callee);
        callee.receive(new Packet(Kind.OPEN, 0, NOTHING));
        callee.signal(Kind.OPEN);
        if (closed) {
            signal(Kind.CLOSE);
        } else {
            network.opened(this);
        }
    }

    void fail(String cause) {
        process.post(() -> end(cause));
    }

    /** Ends this end without telling its listener. What the peer had no room for is lost. */
    void abandon(boolean peerHears) {
        closed = true;
        open = false;
        queued.clear();
        arrived.clear();
        process.closed(this);
        network.closed(this);
        while (!inFlight.isEmpty() && (unsentBytes() > 0 || (!peerHears && network.toss()))) {
            unreadByPeerBytes -= inFlight.removeLast().bytes.length;
        }
        if (peerHears && peer != null) {
            signal(Kind.CLOSE);
        }
    }

    /** This end hears at once. The peer hears after whatever was already on its way. */
    void reset() {
        fail("connection reset");
    }

    void stall(long nanos) {
        lastArrivalNanos = Math.max(lastArrivalNanos, world.nanos() + nanos);
    }

    /** What was queued for that machine's narrow link passes at once. */
    void hurry(Host freed) {
        if (peer != null && (host() == freed || peer.host() == freed) && !inFlight.isEmpty()) {
            lastArrivalNanos = world.nanos();
            inFlight.forEach(packet -> packet.arrivalNanos = Math.min(packet.arrivalNanos, lastArrivalNanos));
            world.after(0, this::transmit);
        }
    }

    boolean isDrained() {
        return inFlight.isEmpty();
    }

    /** Hands over the packets that are due. */
    void transmit() {
        SimConnection receiver = Objects.requireNonNull(peer);
        if (network.isCut(host(), receiver.host())) {
            network.holdUntilHealed(this);
            return;
        }
        if (!receiver.host().isPowered() && !closed) {
            world.after(network.nextRetransmitNanos(), this::transmit);
            return;
        }
        while (!inFlight.isEmpty() && inFlight.element().arrivalNanos <= world.nanos()) {
            receiver.receive(inFlight.remove());
        }
        transmitting = false;
        transmitLater();
    }

    private long nextArrivalNanos() {
        lastArrivalNanos = Math.max(lastArrivalNanos, world.nanos() + network.nextDelayNanos());
        return lastArrivalNanos;
    }

    private void signal(Kind kind) {
        dispatch(new Packet(kind, nextArrivalNanos(), NOTHING));
    }

    private void dispatch(Packet packet) {
        inFlight.add(packet);
        transmitLater();
    }

    private void transmitLater() {
        if (!transmitting && !inFlight.isEmpty()) {
            transmitting = true;
            world.after(inFlight.element().arrivalNanos - world.nanos(), this::transmit);
        }
    }

    private void receive(Packet packet) {
        if (!closed) {
            arrived.add(packet);
            readLater();
        } else if (packet.kind != Kind.CLOSE && !Objects.requireNonNull(peer).closed && inFlight.isEmpty()) {
            // How a peer learns that this machine lost power and came back.
            signal(Kind.CLOSE);
        }
    }

    private void readLater() {
        if (!readPosted && !readingPaused && !arrived.isEmpty()) {
            readPosted = true;
            process.post(this::read);
        }
    }

    /** Delivers all that has arrived, even if the listener pauses reading on the way, as a real read buffer does. */
    private void read() {
        readPosted = false;
        if (readingPaused) {
            return;
        }
        while (!arrived.isEmpty()) {
            Packet packet = arrived.remove();
            switch (packet.kind) {
                case OPEN -> {
                    open = true;
                    listener().onOpen(this);
                }
                case FRAME -> deliver(packet.bytes);
                case CLOSE -> end("closed by the peer");
            }
        }
    }

    private void deliver(byte[] frame) {
        SimConnection sender = Objects.requireNonNull(peer);
        if (sender.unsentBytes() > 0) {
            sender.process.wake();
        }
        sender.unreadByPeerBytes -= frame.length;
        int length = frame.length - HEADER_BYTES;
        if (length > frameLimit) {
            end("a frame of " + length + " bytes is over the limit of " + frameLimit);
            return;
        }
        listener().onFrame(frame, HEADER_BYTES, length);
        Arrays.fill(frame, SPOILED);
    }

    private void end(String cause) {
        if (!closed) {
            abandon(true);
            listener().onClose(cause);
        }
    }

    private Listener listener() {
        if (listener == null) {
            listener = listeners.get();
        }
        return listener;
    }
}
