package kestrel.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import kestrel.platform.MemoryBudget;

/**
 * Counts one connection's memory against the gateway's budget, as HTTP and then as a WebSocket. It sees input before TLS and
 * the decoders do. Those keep buffers as large as the largest that they have needed, so the largest is what counts.
 */
final class Footprint extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final MemoryBudget.Holder holder;
    private final MemoryBudget.Meter meter;
    private final Draining draining = new Draining();
    private Runnable onEvicted;
    private long largestReadBuffer;
    private long bytesOfMessage;
    private long largestMessage;
    /** Since nothing was last unsent. A buffer is freed only when all of it has left. */
    private long largestWrite;

    private long heldBytes;
    private boolean outlivesChannel;

    /** {@code onEvicted} runs on the connection's thread, and must close it at once. */
    Footprint(ThreadContext thread, Channel channel, Runnable onEvicted) {
        this.channel = channel;
        this.onEvicted = onEvicted;
        holder = thread.memory.open(() -> thread.loop.post(this::evict));
        meter = holder.newMeter();
        var _ = channel.closeFuture().addListener(_ -> releaseIfOver());
    }

    /** While this is set, the connection's share stays counted even if its channel closes. */
    void outliveChannel(boolean outlives) {
        outlivesChannel = outlives;
        releaseIfOver();
    }

    void handOver(Runnable newOnEvicted) {
        onEvicted = newOnEvicted;
        heldBytes = 0;
    }

    /** See {@link MemoryBudget.Holder#tryAdmit}. */
    boolean tryAdmit(String keyId, long bytes) {
        return holder.tryAdmit(keyId, bytes);
    }

    boolean isEvicted() {
        return holder.isEvicted();
    }

    /** The decoder has given a whole request or frame. */
    void onMessage() {
        bytesOfMessage = 0;
    }

    /** Call it before the write. */
    void onWrite(int bytes) {
        largestWrite = Math.max(unsentBytes() == 0 ? 0 : largestWrite, bytes);
    }

    /** Says what the connection holds beside its buffers, and counts those again. */
    void hold(long bytes) {
        heldBytes = bytes;
        count();
    }

    void count() {
        long unsent = unsentBytes();
        long output = unsent == 0 ? 0 : unsent + Math.max(unsent, largestWrite);
        var _ = meter.set(largestReadBuffer + 2 * largestMessage + output + heldBytes);
    }

    long unsentBytes() {
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        return queued == null ? 0 : queued.totalPendingWriteBytes();
    }

    /** See {@link Draining#isOver}. */
    boolean hasIdled(long nowNanos, long activeNanos, boolean closing, long patienceNanos) {
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        long left = queued == null ? 0 : queued.totalPendingWriteBytes() - queued.currentProgress();
        return draining.isOver(nowNanos, left, activeNanos, closing, patienceNanos);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (holder.isEvicted()) {
            bytes.release();
            return;
        }
        bytesOfMessage += bytes.readableBytes();
        largestMessage = Math.clamp(bytesOfMessage, largestMessage, Limits.BODY_BYTES);
        largestReadBuffer = Math.max(largestReadBuffer, bytes.capacity());
        context.fireChannelRead(bytes);
    }

    /** A request that brings its key has been served by then, so it never counts as a stranger's. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        count();
    }

    private void releaseIfOver() {
        if (!channel.isOpen() && !outlivesChannel) {
            holder.close();
        }
    }

    private void evict() {
        if (channel.isOpen() || outlivesChannel) {
            onEvicted.run();
        }
    }
}
