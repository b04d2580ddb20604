package kestrel.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Pacer;
import org.jspecify.annotations.Nullable;

/** One socket. It holds buffers only while bytes are in passage, so an idle connection is small. */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final int MIN_BUFFER_BYTES = 256;
    private static final int MAX_BUFFER_BYTES = 128 * 1024;
    /** No sender's bound on unsent bytes is below this. */
    private static final int MUCH_BYTES = 16 * 1024;

    /** Holding back more than this would save no packet. */
    private static final int FULL_PACKET_BYTES = 56 * 1024;

    private static final int WRITES_PER_SAMPLE = 256;
    private static final int MOST_QUEUED_WRITES = 16;

    private enum State {
        CONNECTING,
        OPEN,
        CLOSED
    }

    private final EventLoop loop;
    private final SocketNetwork network;
    private final Listener listener;
    private final FrameReader reader;
    private final @Nullable Supplier<SslHandler> encryption;
    private @Nullable Channel channel;
    private @Nullable SslHandler tls;
    private State state = State.CONNECTING;
    private boolean paused;
    private boolean hasFailed;
    /** Whether the socket has yet to take many earlier writes. */
    private boolean isBlocked;

    private String closeCause = "closed by the peer";

    private @Nullable ByteBuf filling;
    private int nextBufferBytes = MIN_BUFFER_BYTES;
    private long bytesThisTurn;
    private long unwrittenBytes;
    private long leastGapNanos;
    private long dueNanos;
    private int pacedWrites;

    SocketConnection(
            EventLoop loop,
            SocketNetwork network,
            Listener listener,
            FrameReader reader,
            @Nullable Supplier<SslHandler> encryption) {
        this.loop = loop;
        this.network = network;
        this.listener = listener;
        this.reader = reader;
        this.encryption = encryption;
    }

    void attach(Channel socket) {
        channel = socket;
        socket.config().setAutoRead(!paused);
        if (encryption != null) {
            tls = encryption.get();
            socket.pipeline().addLast(tls);
        }
        socket.pipeline().addLast(this);
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        loop.requireOwnThread();
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (state != State.OPEN) {
            return;
        }
        if (bytesThisTurn == 0) {
            network.flushLater(this);
        }
        bytesThisTurn += Integer.BYTES + (long) length;
        unwrittenBytes += Integer.BYTES + (long) length;
        room(Integer.BYTES).writeIntLE(length);
        for (int copied = 0; copied < length; ) {
            int piece = Math.min(length - copied, MAX_BUFFER_BYTES);
            ByteBuf buffer = room(piece);
            buffer.writeBytes(bytes, offset + copied, piece);
            copied += piece;
        }
    }

    @Override
    public void flush() {
        loop.requireOwnThread();
        if (filling != null
                && !isBlocked
                && (leastGapNanos == 0 || unwrittenBytes >= FULL_PACKET_BYTES || loop.nanos() >= dueNanos)) {
            write();
        }
    }

    /** When what is being held back leaves. */
    long dueNanos() {
        return dueNanos;
    }

    boolean isHoldingBack() {
        return filling != null && !isBlocked && loop.isDelivering();
    }

    private void write() {
        if (filling != null && loop.isDelivering()) {
            unwrittenBytes = 0;
            if (leastGapNanos > 0) {
                pace();
            }
            // Sized by the last write, so that a slow peer's queue holds little more than it counts.
            nextBufferBytes = Math.clamp(2L * filling.readableBytes(), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
            queueFilling();
            socket().flush();
            ChannelOutboundBuffer queued = socket().unsafe().outboundBuffer();
            if (queued != null && queued.size() >= MOST_QUEUED_WRITES) {
                gatherUntilWritten();
            }
        }
    }

    /** A buffer for each turn of a silence would be thousands, which take the loop milliseconds to write or to free when it ends. */
    private void gatherUntilWritten() {
        isBlocked = true;
        var _ = socket().writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(_ -> loop.post(() -> {
                    isBlocked = false;
                    write();
                }));
    }

    /** Returns whether much was sent this turn. */
    boolean endTurn() {
        flush();
        if (isHoldingBack()) {
            return false;
        }
        boolean much = bytesThisTurn >= MUCH_BYTES;
        bytesThisTurn = 0;
        return much;
    }

    @Override
    public long paceNanos() {
        return network.pacer().gapNanos(leastGapNanos);
    }

    @Override
    public long unsentBytes() {
        ChannelOutboundBuffer queued = state == State.OPEN ? socket().unsafe().outboundBuffer() : null;
        return (queued == null ? 0 : queued.totalPendingWriteBytes()) + (filling == null ? 0 : filling.readableBytes());
    }

    @Override
    public void limitFrames(int maxBytes) {
        reader.limit(maxBytes);
    }

    @Override
    public void meterFrames(MemoryBudget.Meter meter) {
        reader.meter(meter);
    }

    @Override
    public void pauseReading(boolean pause) {
        loop.requireOwnThread();
        paused = pause;
        if (channel != null && state != State.CLOSED) {
            channel.config().setAutoRead(!pause);
        }
    }

    @Override
    public void close() {
        loop.requireOwnThread();
        if (state != State.CLOSED) {
            write();
            release();
        }
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Call only from the loop itself, never from inside a call that the listener's owner made. */
    void lost(String cause) {
        if (state == State.CLOSED) {
            return;
        }
        release();
        try {
            if (loop.isDelivering()) {
                listener.onClose(cause);
            }
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (encryption == null) {
            open();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (handshake.isSuccess()) {
            open();
        } else if (handshake.cause() instanceof SSLException failure && state == State.CONNECTING) {
            String cause = describe(failure);
            network.noteFailedHandshake(context.channel(), cause);
            lost(cause);
        }
    }

    private static String describe(SSLException failure) {
        if (failure instanceof NotSslRecordException) {
            // Its own message holds the bytes, which may be a secret that was sent in the clear.
            return "TLS failed: the peer does not use it";
        }
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        return "TLS failed: " + SocketNetwork.describe(root);
    }

    private void open() {
        try {
            if (state == State.CONNECTING && loop.isDelivering()) {
                state = State.OPEN;
                network.endHandshake(this);
                long roundTripNanos = Transport.roundTripNanos(socket());
                leastGapNanos = Pacer.leastGapNanos(roundTripNanos);
                CongestionControl.adjust(socket(), roundTripNanos);
                listener.onOpen(this);
            }
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf received = (ByteBuf) message;
        try {
            if (state == State.OPEN && loop.isDelivering() && !reader.read(received, listener)) {
                lost("a frame is larger than the limit");
            }
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        } finally {
            received.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        reader.countMemory(tls instanceof TlsContext.Accepted accepted ? accepted.heldBytes() : 0);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lost(closeCause);
    }

    /** A failed write arrives here inside {@link #flush}. Netty reports the close later, from the loop. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.fail(cause);
        }
        // Netty fails each queued buffer in turn, and the first has the cause.
        if (hasFailed || state == State.CLOSED) {
            return;
        }
        hasFailed = true;
        closeCause =
                cause.getCause() instanceof SSLException failure ? describe(failure) : SocketNetwork.describe(cause);
        SocketNetwork.shut(context.channel());
    }

    /** Queues only ever lengthen a round trip, so the shortest one seen counts. */
    private void pace() {
        if (++pacedWrites % WRITES_PER_SAMPLE == 0) {
            leastGapNanos = Math.min(leastGapNanos, Pacer.leastGapNanos(Transport.roundTripNanos(socket())));
        }
        // A client that is far away says nothing of what this machine's packets cost.
        if (socket().parent() == null) {
            network.onDialledGap(leastGapNanos);
        }
        dueNanos = network.pacer().onWrite(loop.nanos(), leastGapNanos, dueNanos);
    }

    private Channel socket() {
        return Objects.requireNonNull(channel);
    }

    /** Full buffers queue up unflushed, and leave together in one gathering write. */
    private ByteBuf room(int bytes) {
        if (filling != null && filling.writableBytes() < bytes) {
            nextBufferBytes = Math.min(4 * filling.capacity(), MAX_BUFFER_BYTES);
            queueFilling();
        }
        if (filling == null) {
            filling = socket().alloc().directBuffer(Math.max(bytes, nextBufferBytes));
        }
        return filling;
    }

    private void queueFilling() {
        ByteBuf full = Objects.requireNonNull(filling);
        filling = null;
        var _ = socket().write(full, socket().voidPromise());
    }

    private void release() {
        state = State.CLOSED;
        network.endHandshake(this);
        reader.stop();
        if (filling != null) {
            filling.release();
            filling = null;
        }
        if (channel != null) {
            SocketNetwork.shut(channel);
        }
    }
}
