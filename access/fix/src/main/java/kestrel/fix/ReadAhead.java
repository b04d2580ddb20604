package kestrel.fix;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Buffers a stalled FIX session's incoming messages. The session acts on no request until the client confirms its
 * reports, but must read on to find that confirmation. Messages that do not fit are dropped, and the gap in their
 * MsgSeqNums has them resent.
 */
final class ReadAhead {
    private static final int OVERHEAD_BYTES = 24;

    private final ArrayDeque<byte[]> frames = new ArrayDeque<>(0);
    private long bytes;
    private boolean dropped;

    long heldBytes() {
        return bytes;
    }

    void add(ByteBuffer frame, long roomBytes) {
        if (bytes >= roomBytes) {
            dropped = true;
            return;
        }
        byte[] copy = new byte[frame.remaining()];
        frame.get(frame.position(), copy);
        frames.add(copy);
        bytes += copy.length + OVERHEAD_BYTES;
    }

    @Nullable
    ByteBuffer next() {
        byte[] frame = frames.poll();
        if (frame == null) {
            return null;
        }
        bytes -= frame.length + OVERHEAD_BYTES;
        return ByteBuffer.wrap(frame);
    }

    /** True once, when all that was kept has been taken and something was dropped. */
    boolean endsInGap() {
        boolean gap = dropped && frames.isEmpty();
        dropped &= !gap;
        return gap;
    }
}
