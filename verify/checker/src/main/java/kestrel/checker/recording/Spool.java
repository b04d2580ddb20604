package kestrel.checker.recording;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Buffers one pair stage's input, packed, so that it can be checked after the traffic has ended and takes no processor
 * time from the run. It is off the heap, since growing that would hold up the senders. One thread owns an instance.
 */
public final class Spool implements Sink, AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 20;

    private final Arena arena = Arena.ofConfined();
    private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>();
    private final Packer packer = new Packer(new byte[BLOCK_BYTES]);
    private final OutputStream writer = new BlockWriter();
    private final AtomicLong roomBytes;
    private long chunks;

    /** The room is shared with the other stages. */
    public Spool(AtomicLong roomBytes) {
        this.roomBytes = roomBytes;
    }

    @Override
    public void accept(long[] words, int at) {
        packer.accept(words, at);
    }

    public void cutAt(long tick) {
        try {
            packer.send(tick, writer);
            chunks++;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Hands over everything up to the last cut, in the order in which it came. */
    public void play(Sink records, LongConsumer cuts) {
        blocks.forEach(ByteBuffer::flip);
        Unpacker unpacker = new Unpacker(new BlockReader());
        try {
            for (; chunks > 0; chunks--) {
                cuts.accept(unpacker.playChunk(records));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private final class BlockWriter extends OutputStream {
        @Override
        public void write(int oneByte) {
            withRoom().put((byte) oneByte);
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            for (int done = 0; done < length; ) {
                ByteBuffer block = withRoom();
                int part = Math.min(length - done, block.remaining());
                block.put(bytes, from + done, part);
                done += part;
            }
        }

        private ByteBuffer withRoom() {
            if (blocks.isEmpty() || !blocks.getLast().hasRemaining()) {
                if (roomBytes.addAndGet(-BLOCK_BYTES) < 0) {
                    throw new IllegalStateException("the record is too long to be checked later; shorten the run");
                }
                blocks.add(arena.allocate(BLOCK_BYTES).asByteBuffer());
            }
            return blocks.getLast();
        }
    }

    private final class BlockReader extends InputStream {
        @Override
        public int read() {
            return Byte.toUnsignedInt(unread().get());
        }

        @Override
        public int read(byte[] bytes, int from, int length) {
            ByteBuffer block = unread();
            int part = Math.min(length, block.remaining());
            block.get(bytes, from, part);
            return part;
        }

        private ByteBuffer unread() {
            if (!blocks.getFirst().hasRemaining()) {
                blocks.removeFirst();
            }
            return blocks.getFirst();
        }
    }
}
