package kestrel.checker.recording;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs a stream of records into chunks, for an {@link Unpacker}.
 *
 * <p>A chunk is its length (4 bytes), a tick that the writer vouches for (8), and records. A record is numbers: the halves of its
 * header, its tick less the last record's, and each other word less the same word of the last record of its kind. The numbers go in
 * twos, after a byte that holds both lengths, so neither end branches on a number's size.
 */
public final class Packer implements Sink {
    /** The tick of a stream's last chunk. */
    public static final long ENDED = Long.MAX_VALUE;

    static final int HEAD_BYTES = Integer.BYTES + Long.BYTES;
    static final int CONTEXTS = 256;
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long[] previous = new long[CONTEXTS];
    private long previousTick;
    private byte[] bytes;
    private int size = HEAD_BYTES;

    /** The array grows if a chunk outgrows it. */
    public Packer(byte[] first) {
        bytes = first;
    }

    /** No record of so many words takes more. */
    public static int maxBytes(int words) {
        return (words + 3) * (Long.BYTES + 1);
    }

    @Override
    public void accept(long[] words, int at) {
        long header = words[at];
        int length = Header.length(header);
        if (size + maxBytes(length) > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (size + maxBytes(length)));
        }
        int end = put(size, Integer.toUnsignedLong((int) header), header >>> Integer.SIZE);
        long tick = words[at + Header.TICK];
        end = put(end, fold(tick - previousTick), change(words, at, Header.ACCOUNT));
        previousTick = tick;
        for (int word = Header.ACCOUNT + 1; word < length; word += 2) {
            end = put(end, change(words, at, word), word + 1 < length ? change(words, at, word + 1) : 0);
        }
        size = end;
    }

    public int size() {
        return size;
    }

    /** Ends the chunk, and starts the next in another array. The chunk's bytes end at the buffer's position. */
    public ByteBuffer seal(long tick, byte[] next) {
        ByteBuffer chunk = ByteBuffer.wrap(bytes);
        chunk.putInt(size - HEAD_BYTES).putLong(tick).position(size);
        bytes = next;
        size = HEAD_BYTES;
        return chunk;
    }

    /** Ends the chunk and writes it. */
    public void send(long tick, OutputStream out) throws IOException {
        out.write(bytes, 0, seal(tick, bytes).position());
        out.flush();
    }

    static int context(long header, int word) {
        return (Header.kind(header) * 16 + word) & (CONTEXTS - 1);
    }

    private long change(long[] words, int at, int word) {
        int context = context(words[at], word);
        long difference = words[at + word] - previous[context];
        previous[context] = words[at + word];
        return fold(difference);
    }

    private int put(int at, long first, long second) {
        int firstBytes = bytesOf(first);
        int secondBytes = bytesOf(second);
        bytes[at] = (byte) (firstBytes | secondBytes << 4);
        LONGS.set(bytes, at + 1, first);
        LONGS.set(bytes, at + 1 + firstBytes, second);
        return at + 1 + firstBytes + secondBytes;
    }

    private static int bytesOf(long number) {
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(number)) >>> 3;
    }

    private static long fold(long signed) {
        return (signed << 1) ^ (signed >> 63);
    }
}
