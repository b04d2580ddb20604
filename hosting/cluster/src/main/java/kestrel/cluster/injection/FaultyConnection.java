package kestrel.cluster.injection;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Stands between a socket and its listener, and holds frames back. As with TCP, a cut delays and loses nothing. */
final class FaultyConnection implements Connection, Connection.Listener {
    /** About what the kernel's buffers would take before the sender has to wait. */
    private static final long WINDOW_BYTES = 256 * 1024;

    private record Held(long dueNanos, int bytes, Runnable passOn) {}

    /** One direction. */
    private static final class Line {
        final ArrayDeque<Held> held = new ArrayDeque<>();
        long bytes;

        void hold(long dueNanos, int length, Runnable passOn) {
            held.add(new Held(dueNanos, length, passOn));
            bytes += length;
        }

        long release(long nowNanos) {
            while (!held.isEmpty() && held.getFirst().dueNanos <= nowNanos) {
                Held next = held.removeFirst();
                bytes -= next.bytes;
                next.passOn.run();
            }
            return held.isEmpty() ? Agent.IDLE : held.getFirst().dueNanos;
        }
    }

    private final FaultyMachine machine;
    private final Listener listener;
    private final BooleanSupplier isCut;
    private final Line out = new Line();
    private final Line in = new Line();
    private @Nullable Connection socket;
    private boolean paused;
    private boolean reading = true;
    private boolean closed;

    FaultyConnection(FaultyMachine machine, Listener listener, BooleanSupplier isCut) {
        this.machine = machine;
        this.listener = listener;
        this.isCut = isCut;
    }

    Connection over(Connection real) {
        socket = real;
        return this;
    }

    boolean isClosed() {
        return closed;
    }

    /** Passes on what is due, and returns when more will be. */
    long release(long nowNanos, boolean incoming) {
        long dueNanos = isCut.getAsBoolean() ? Agent.IDLE : (incoming ? in : out).release(nowNanos);
        if (socket != null && reading != (!paused && in.bytes < WINDOW_BYTES)) {
            reading = !reading;
            socket.pauseReading(!reading);
        }
        return dueNanos;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        long dueNanos = machine.departure(length);
        if (mayPass(out, dueNanos)) {
            socket().send(bytes, offset, length);
        } else {
            byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
            out.hold(dueNanos, length, () -> socket().send(copy, 0, length));
        }
    }

    @Override
    public void flush() {
        socket().flush();
    }

    @Override
    public long paceNanos() {
        return socket().paceNanos();
    }

    @Override
    public void carryClients(int senders) {
        socket().carryClients(senders);
    }

    @Override
    public long unsentBytes() {
        return socket().unsentBytes() + Math.max(0, out.bytes - WINDOW_BYTES);
    }

    @Override
    public void limitFrames(int maxBytes) {
        socket().limitFrames(maxBytes);
    }

    @Override
    public void meterFrames(MemoryBudget.Meter meter) {
        socket().meterFrames(meter);
    }

    @Override
    public void pauseReading(boolean pause) {
        paused = pause;
    }

    @Override
    public void close() {
        closed = true;
        in.held.clear();
        out.held.clear();
        socket().close();
    }

    @Override
    public void onOpen(Connection opened) {
        socket = opened;
        // The listener raises the limit when it has read a frame, which may by then be held with a larger one behind
        // it.
        opened.limitFrames(Integer.MAX_VALUE - Long.SIZE);
        hear(() -> listener.onOpen(this));
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
        long dueNanos = machine.arrival(length);
        if (mayPass(in, dueNanos)) {
            listener.onFrame(bytes, offset, length);
        } else {
            byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
            in.hold(dueNanos, length, () -> listener.onFrame(copy, 0, length));
        }
    }

    @Override
    public void onClose(String cause) {
        hear(() -> {
            closed = true;
            listener.onClose(cause);
        });
    }

    private void hear(Runnable event) {
        if (mayPass(in, 0)) {
            event.run();
        } else {
            in.hold(0, 0, event);
        }
    }

    private boolean mayPass(Line line, long dueNanos) {
        return line.held.isEmpty() && dueNanos <= machine.nanos() && !isCut.getAsBoolean();
    }

    private Connection socket() {
        return Objects.requireNonNull(socket);
    }
}
