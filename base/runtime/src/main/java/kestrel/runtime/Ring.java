package kestrel.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A stream of bytes through shared memory. Its one writer and its one reader each have an instance.
 *
 * <p>An end that stops looking asks for a signal and then looks once more, and the other end moves its count and then looks for that
 * request. All four accesses are volatile, so at least one of them sees the other.
 */
final class Ring {
    static final int CAPACITY = 256 * 1024;

    // Each on a cache line of its own.
    private static final int WRITTEN = 0;
    private static final int READ = 128;
    private static final int READER_WAITS = 256;
    private static final int WRITER_WAITS = 384;
    private static final int HEADER_BYTES = 512;

    static final int BYTES = HEADER_BYTES + CAPACITY;

    private static final VarHandle WORDS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer memory;
    private final ByteBuf data;

    /** How much this end has written or read. */
    private long position;

    /** How far the writer last knew that it may go. */
    private long limit = CAPACITY;

    Ring(ByteBuffer memory) {
        this.memory = memory;
        data = Unpooled.wrappedBuffer(memory.slice(HEADER_BYTES, CAPACITY));
    }

    /** Takes what fits, and returns whether that was all. If not, it has asked for a signal. */
    boolean write(ByteBuf bytes) {
        while (bytes.isReadable() && hasRoom()) {
            int length = (int) Math.min(limit - position, Math.min(bytes.readableBytes(), CAPACITY - offset()));
            data.setBytes(offset(), bytes, length);
            position += length;
            set(WRITTEN, position);
        }
        return !bytes.isReadable();
    }

    /** Whether the writer, having written, must now signal. */
    boolean takeReadersRequest() {
        return take(READER_WAITS);
    }

    long unreadBytes() {
        return get(WRITTEN) - position;
    }

    /** Some of what is unread. It stays valid, and unread, until {@link #consume}. */
    ByteBuf peek(int mostBytes) {
        int length = (int) Math.min(unreadBytes(), Math.min(mostBytes, CAPACITY - offset()));
        return data.setIndex(offset(), offset() + length);
    }

    /** Returns whether the reader must now signal. */
    boolean consume(int length) {
        position += length;
        set(READ, position);
        return take(WRITER_WAITS);
    }

    /** Asks for a signal with the next write. Returns false if there is something to read already. */
    boolean tryToWait() {
        set(READER_WAITS, 1);
        return unreadBytes() == 0;
    }

    void stopWaiting() {
        set(READER_WAITS, 0);
    }

    private boolean hasRoom() {
        if (position == limit) {
            limit = get(READ) + CAPACITY;
        }
        if (position == limit) {
            set(WRITER_WAITS, 1);
            limit = get(READ) + CAPACITY;
        }
        return position < limit;
    }

    private int offset() {
        return (int) position & (CAPACITY - 1);
    }

    private long get(int word) {
        return (long) WORDS.getVolatile(memory, word);
    }

    private void set(int word, long value) {
        WORDS.setVolatile(memory, word, value);
    }

    private boolean take(int flag) {
        return get(flag) != 0 && (long) WORDS.getAndSet(memory, flag, 0L) != 0;
    }
}
