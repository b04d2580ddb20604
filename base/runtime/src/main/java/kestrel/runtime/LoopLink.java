package kestrel.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Connections from one loop to a port of another loop in the same process, with no socket. A gateway's FIX and web sessions are clients of
 * its binary API. Over loopback each would cost two more open files, encryption, and four system calls for each request.
 *
 * <p>Where the listening loop paces its links to the cluster, these are paced alike. Each hand-over wakes a thread, which then writes to
 * its clients, and on such machines both cost far more than the frames do. See journal/web-cost.md.
 */
final class LoopLink {
    /** So much is worth a hand-over at any time. */
    static final int FULL_PARCEL_BYTES = 32 << 10;

    private final Side dialling;
    private final Side listening;

    /** Call it on the thread of the loop that dials. */
    LoopLink(EventLoop from, EventLoop to) {
        dialling = new Side(from, to, to.sockets());
        listening = new Side(to, from, to.sockets());
        from.sockets().flushEachTurn(dialling);
        to.post(() -> to.sockets().flushEachTurn(listening));
    }

    /** Null if the other loop takes no crowd at that address. */
    @Nullable
    Connection connect(Address address, Connection.Listener listener) {
        Supplier<Connection.Listener> listeners = listening.loop.sockets().crowdListenersAt(address);
        if (listeners == null) {
            return null;
        }
        End near = new End(dialling);
        End far = new End(listening);
        near.peer = far;
        far.peer = near;
        near.listener = listener;
        dialling.channel.task(() -> {
            // First, so that it comes before anything that the listener sends.
            listening.channel.task(near::open);
            far.listener = listeners.get();
            far.open();
        });
        return near;
    }

    /** For when the dialling loop ends. */
    void close() {
        listening.loop.post(() -> {
            List.copyOf(listening.open).forEach(End::lost);
            listening.loop.sockets().stopFlushing(listening);
        });
    }

    /** It belongs to its loop's thread. */
    static final class Side {
        private final EventLoop loop;
        private final LoopChannel channel;
        private final Set<End> open = new HashSet<>();
        private final SocketNetwork paceSetter;
        private long dueNanos;

        private Side(EventLoop loop, EventLoop other, SocketNetwork paceSetter) {
            this.loop = loop;
            this.paceSetter = paceSetter;
            channel = new LoopChannel(other);
        }

        /** Hands over what waits, or returns when that is due. */
        long flush() {
            long leastGapNanos = channel.isEmpty() ? 0 : paceSetter.dialledGapNanos();
            if (leastGapNanos > 0) {
                long nowNanos = loop.nanos();
                if (nowNanos < dueNanos && channel.waitingBytes() < FULL_PARCEL_BYTES) {
                    return dueNanos;
                }
                dueNanos = loop.sockets().handOverPacer().onWrite(nowNanos, leastGapNanos, dueNanos);
            }
            channel.dispatch();
            return Agent.IDLE;
        }
    }

    /** As an addressee it takes what its peer has sent. */
    private static final class End extends LoopChannel.Sender implements Connection, LoopChannel.Addressee {
        private final Side side;
        private End peer = this;
        private @Nullable Listener listener;
        private boolean isOpen;
        private boolean isClosed;
        private long heldBytes;
        /** Frames that wait while the peer does not read. Null while it does. */
        private @Nullable List<byte[]> held;

        End(Side side) {
            super(side.channel);
            this.side = side;
        }

        void open() {
            if (!isClosed) {
                isOpen = true;
                side.open.add(this);
                Objects.requireNonNull(listener).onOpen(this);
            }
        }

        void lost() {
            if (!isClosed) {
                release();
                Objects.requireNonNull(listener).onClose("closed by the peer");
            }
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            side.loop.requireOwnThread();
            if (!isOpen) {
                return;
            }
            if (held == null) {
                sendTo(peer, bytes, offset, length);
            } else {
                heldBytes += length;
                held.add(Arrays.copyOfRange(bytes, offset, offset + length));
            }
        }

        @Override
        public void take(byte[] bytes, int offset, int length) {
            if (isOpen) {
                Objects.requireNonNull(listener).onFrame(bytes, offset, length);
            }
        }

        @Override
        public void flush() {
            side.loop.requireOwnThread();
            var _ = side.flush();
        }

        @Override
        public long unsentBytes() {
            return isOpen ? bytesOnTheWay() + heldBytes : 0;
        }

        /** The peer is this process's own code. */
        @Override
        public void limitFrames(int maxBytes) {}

        @Override
        public void pauseReading(boolean paused) {
            side.loop.requireOwnThread();
            side.channel.task(paused ? peer::hold : peer::sendHeld);
        }

        @Override
        public void close() {
            side.loop.requireOwnThread();
            if (!isClosed) {
                release();
                side.channel.task(peer::lost);
            }
        }

        private void hold() {
            held = held == null ? new ArrayList<>() : held;
        }

        private void sendHeld() {
            if (held != null) {
                held.forEach(frame -> sendTo(peer, frame, 0, frame.length));
                heldBytes = 0;
                held = null;
            }
        }

        private void release() {
            isOpen = false;
            isClosed = true;
            held = null;
            side.open.remove(this);
        }
    }
}
