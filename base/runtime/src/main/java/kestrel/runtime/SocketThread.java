package kestrel.runtime;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * Reads, writes and encrypts sockets for another loop, the <em>home</em>, whose listeners see ordinary connections.
 * With thousands of connections nearly every frame costs a system call, which one thread cannot afford.
 */
final class SocketThread {
    /** With this much waiting for the home loop, nothing more is read. */
    private static final long MAX_WAITING_BYTES = 4 << 20;

    private static final long RECHECK_NANOS = 1_000_000;

    private final EventLoop home;
    private final LoopThread thread;
    private final EventLoop away;
    private final LoopChannel outward;
    private final LoopChannel homeward;
    /** Sockets that have been sent to in this turn, or that have not yet taken it all. */
    private final List<SocketEnd> watched = new ArrayList<>();

    /** Only those with TLS wait here. The home loop paces the others, which cost it more than they cost this thread. */
    private final ArrivalQueue arrivals = new ArrivalQueue();

    SocketThread(EventLoop home, String name, EventLoop.Options options) {
        this.home = home;
        homeward = new LoopChannel(home);
        CompletableFuture<EventLoop> started = new CompletableFuture<>();
        thread = LoopThread.start(name, options.withSpin(false), loop -> {
            loop.pollBrieflyFor(home);
            started.complete(loop);
            return this::step;
        });
        away = started.join();
        outward = new LoopChannel(away);
        var _ = thread.ended().exceptionally(failure -> {
            home.fail(Objects.requireNonNullElse(failure.getCause(), failure));
            return null;
        });
    }

    void adopt(Channel accepted, Connection.Listener listener, @Nullable TlsContext tls) {
        HomeEnd homeEnd = new HomeEnd(listener);
        // Each end is made by the thread that writes to it, or the two would share a line of the cache.
        Runnable admit = () -> away.sockets().accept(accepted, new SocketEnd(homeEnd), tls);
        outward.task(
                tls == null
                        ? admit
                        : () -> arrivals.add(
                                away.nanos(), admit, () -> away.sockets().refuse(accepted)));
    }

    /** Takes over a listening socket. */
    void register(Channel server) {
        away.post(() -> away.sockets().register(server));
    }

    /** For the end of each turn at home. */
    void flush() {
        outward.dispatch();
    }

    void close() {
        away.post(() -> {
            arrivals.refuseAll();
            away.stop();
        });
        thread.ended().toCompletableFuture().exceptionally(_ -> null).join();
    }

    private long step(long nowNanos) {
        dispatchHomeward();
        watched.removeIf(SocketEnd::flushAndReport);
        return Math.min(arrivals.step(nowNanos), watched.isEmpty() ? Agent.IDLE : nowNanos + RECHECK_NANOS);
    }

    private void dispatchHomeward() {
        while (homeward.dispatch() > MAX_WAITING_BYTES && home.isDelivering()) {
            LockSupport.parkNanos(RECHECK_NANOS);
        }
    }

    /** A connection as the home loop sees it. As an addressee it takes what the peer has sent. */
    private final class HomeEnd extends LoopChannel.Sender implements Connection, LoopChannel.Addressee {
        final Connection.Listener listener;
        private @Nullable SocketEnd socketEnd;
        boolean closed;
        volatile long bytesAtSocket;

        HomeEnd(Connection.Listener listener) {
            super(outward);
            this.listener = listener;
        }

        void open(SocketEnd opened) {
            socketEnd = opened;
            listener.onOpen(this);
        }

        private SocketEnd socketEnd() {
            return Objects.requireNonNull(socketEnd);
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            home.requireOwnThread();
            if (!closed) {
                sendTo(socketEnd(), bytes, offset, length);
            }
        }

        @Override
        public void flush() {
            home.requireOwnThread();
            outward.dispatch();
        }

        @Override
        public long unsentBytes() {
            return closed ? 0 : bytesOnTheWay() + bytesAtSocket;
        }

        @Override
        public void limitFrames(int maxBytes) {
            outward.task(() -> socketEnd().socket().limitFrames(maxBytes));
        }

        @Override
        public void meterFrames(MemoryBudget.Meter meter) {
            outward.task(() -> socketEnd().socket().meterFrames(meter));
        }

        @Override
        public void pauseReading(boolean paused) {
            home.requireOwnThread();
            outward.task(() -> socketEnd().socket().pauseReading(paused));
        }

        @Override
        public void close() {
            home.requireOwnThread();
            closed = true;
            outward.task(() -> socketEnd().socket().close());
        }

        @Override
        public void take(byte[] bytes, int offset, int length) {
            if (!closed) {
                listener.onFrame(bytes, offset, length);
            }
        }

        void lost(String cause) {
            if (!closed) {
                closed = true;
                listener.onClose(cause);
            }
        }
    }

    /** The socket's listener on this thread. As an addressee it takes what the home loop has sent. */
    private final class SocketEnd implements Connection.Listener, LoopChannel.Addressee {
        private final HomeEnd homeEnd;
        private @Nullable Connection socket;
        private boolean isWatched;
        private long reportedBytes;

        SocketEnd(HomeEnd homeEnd) {
            this.homeEnd = homeEnd;
        }

        Connection socket() {
            return Objects.requireNonNull(socket);
        }

        @Override
        public void onOpen(Connection opened) {
            socket = opened;
            homeward.task(() -> homeEnd.open(this));
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            homeward.frame(homeEnd, bytes, offset, length);
            if (homeward.isFull() || (kestrel.platform.Tr.on(0) && homeward.frames()>=24)) {
                dispatchHomeward();
            }
        }

        @Override
        public void onClose(String cause) {
            homeward.task(() -> homeEnd.lost(cause));
        }

        @Override
        public void take(byte[] bytes, int offset, int length) {
            socket().send(bytes, offset, length);
            if (!isWatched) {
                isWatched = true;
                watched.add(this);
            }
        }

        /** Returns true once nothing is left to send. */
        boolean flushAndReport() {
            socket().flush();
            long unsent = socket().unsentBytes();
            if (unsent != reportedBytes) {
                reportedBytes = unsent;
                homeEnd.bytesAtSocket = unsent;
            }
            isWatched = unsent > 0;
            return !isWatched;
        }
    }
}
