package kestrel.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a busy loopback connection's bytes to {@link SharedMemory}, where a loop that is awake gets them with no system call at either end.
 *
 * <p>The end that dialled offers the memory in a control frame. The other answers with an empty one, and so does the first. After
 * its empty one, an end writes to the ring, and to the socket only single bytes that signal. If either end cannot map the memory, the bytes stay on
 * the socket. The socket still tells of the peer's end, and a ring is read only soon after a signal, so whatever cuts the socket cuts this too.
 */
final class MemoryPipe {
    static final int BUSY_PACKETS = 1024;
    static final long LEASE_NANOS = 20_000_000;

    private static final long BUSY_WITHIN_NANOS = 4_000_000_000L;
    private static final int OFFER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private final EventLoop loop;
    private final SocketConnection connection;
    private final Channel socket;
    private final ArrayDeque<ByteBuf> queued = new ArrayDeque<>(1);
    private long queuedBytes;
    private @Nullable SharedMemory memory;
    private boolean mayOffer;
    private int packets;
    private long countedSinceNanos;
    private boolean writes;
    private boolean reads;
    private boolean watched;
    private long leaseEndNanos;

    /** Negative while the lease lasts. Then what had come before its end and is still unread. */
    private long owedBytes;

    MemoryPipe(EventLoop loop, SocketConnection connection, Channel socket) {
        this.loop = loop;
        this.connection = connection;
        this.socket = socket;
        mayOffer = socket.parent() == null && System.getenv("KNOSHM") == null;
        countedSinceNanos = loop.nanos();
    }

    boolean writes() {
        return writes;
    }

    boolean reads() {
        return reads;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    /** For each read or write of frames on the socket. */
    void countPacket() {
        if (mayOffer && ++packets % BUSY_PACKETS == 0) {
            mayOffer = loop.nanos() - countedSinceNanos > BUSY_WITHIN_NANOS;
            countedSinceNanos = loop.nanos();
            if (!mayOffer) {
                long token = loop.random().nextLong();
                map(() -> SharedMemory.create(token), this::offer);
            }
        }
    }

    void onControl(byte[] bytes, int length) {
        if (length == OFFER_BYTES) {
            ByteBuf offer = Unpooled.wrappedBuffer(bytes);
            var handle = new SharedMemory.Handle(offer.readLong(), offer.readInt(), offer.readLong());
            map(() -> SharedMemory.open(handle), _ -> startWriting());
        } else {
            startWriting();
            reads = true;
            onSignal();
        }
    }

    void queue(ByteBuf bytes) {
        queued.add(bytes);
        queuedBytes += bytes.readableBytes();
    }

    void flush() {
        Ring ring = memory().outgoing;
        for (boolean fits = true; fits && !queued.isEmpty(); ) {
            ByteBuf first = queued.getFirst();
            queuedBytes -= first.readableBytes();
            fits = ring.write(first);
            queuedBytes += first.readableBytes();
            if (fits) {
                queued.removeFirst().release();
            }
        }
        if (ring.takeReadersRequest()) {
            signal();
        }
    }

    /** The peer has written, or has made room. */
    void onSignal() {
        if (!queued.isEmpty()) {
            flush();
        }
        watch();
    }

    void watch() {
        leaseEndNanos = loop.nanos() + LEASE_NANOS;
        owedBytes = -1;
        if (!watched) {
            watched = true;
            loop.pipes().add(this);
        }
    }

    /** Delivers as much as one read of a socket would, and returns whether there was anything. */
    boolean read() {
        if (connection.isClosed() || memory().incoming.unreadBytes() == 0) {
            return false;
        }
        ByteBuf bytes = memory().incoming.peek(FrameReader.READ_BYTES);
        int length = bytes.readableBytes();
        owedBytes = isLeased() ? owedBytes : Math.max(0, owedBytes - length);
        connection.deliver(bytes);
        if (!connection.isClosed() && memory().incoming.consume(length)) {
            signal();
        }
        return true;
    }

    /** Before the loop blocks. Returns false if it must not. */
    boolean tryToWait() {
        return connection.isClosed() || (isLeased() ? memory().incoming.tryToWait() : owedBytes == 0);
    }

    void stopWaiting() {
        if (!connection.isClosed() && isLeased()) {
            memory().incoming.stopWaiting();
        }
    }

    /** After a false, the loop leaves it alone until it is {@link #watch watched} again. */
    boolean staysWatched(long nowNanos) {
        watched = !connection.isClosed() && !connection.isPaused();
        if (watched && isLeased() && nowNanos >= leaseEndNanos) {
            owedBytes = memory().incoming.tryToWait() ? 0 : memory().incoming.unreadBytes();
        }
        watched &= owedBytes != 0;
        return watched;
    }

    void close() {
        queued.forEach(ByteBuf::release);
        queued.clear();
        queuedBytes = 0;
        if (memory != null) {
            loop.pipes().release(memory);
        }
    }

    private boolean isLeased() {
        return owedBytes < 0;
    }

    private void map(Supplier<Optional<SharedMemory>> mapping, Consumer<SharedMemory.Handle> then) {
        loop.pipes().map(mapping, mapped -> {
            memory = mapped;
            if (connection.isClosed()) {
                close();
            } else {
                then.accept(mapped.handle);
            }
        });
    }

    private void offer(SharedMemory.Handle handle) {
        send(control(OFFER_BYTES)
                .writeLong(handle.process())
                .writeInt(handle.descriptor())
                .writeLong(handle.token()));
    }

    private void startWriting() {
        if (!writes) {
            send(control(0));
            writes = true;
        }
    }

    /** Whole frames go first, since the socket may hold the start of one. */
    private ByteBuf control(int length) {
        connection.write();
        return socket.alloc().directBuffer(Integer.BYTES + length).writeIntLE(FrameReader.CONTROL | length);
    }

    private void signal() {
        send(socket.alloc().directBuffer(1).writeByte(0));
    }

    private void send(ByteBuf bytes) {
        var _ = socket.writeAndFlush(bytes, socket.voidPromise());
    }

    private SharedMemory memory() {
        return Objects.requireNonNull(memory);
    }
}
