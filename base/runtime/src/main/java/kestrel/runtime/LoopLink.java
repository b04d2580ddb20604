package kestrel.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Connections from one loop to a port of another loop in the same process, with no socket. A gateway's FIX and web sessions are clients of
 * its binary API. Over loopback each would cost two more open files, encryption, and four system calls for each request.
 */
final class LoopLink {
    private final Side dialling;
    private final Side listening;

    /** Call it on the thread of the loop that dials. */
    LoopLink(EventLoop from, EventLoop to) {
        dialling = new Side(from, to);
        listening = new Side(to, from);
        from.sockets().flushEachTurn(dialling.channel);
        to.post(() -> to.sockets().flushEachTurn(listening.channel));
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
            listening.loop.sockets().stopFlushing(listening.channel);
        });
    }

    /** It belongs to its loop's thread. */
    private static final class Side {
        final EventLoop loop;
        final LoopChannel channel;
        final Set<End> open = new HashSet<>();

        Side(EventLoop loop, EventLoop other) {
            this.loop = loop;
            channel = new LoopChannel(other);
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
            side.channel.dispatch();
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
