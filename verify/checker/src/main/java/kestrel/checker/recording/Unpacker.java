package kestrel.checker.recording;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.IntStream;

/** Reads the chunks of a {@link Packer}, record by record. */
public final class Unpacker {
    /** By a number's length in bytes. */
    private static final long[] MASKS = IntStream.range(0, 16)
            .mapToLong(bytes -> bytes >= Long.BYTES ? -1 : (1L << (bytes * Byte.SIZE)) - 1)
            .toArray();

    private final DataInputStream in;
    private final long[] previous = new long[Packer.CONTEXTS];
    private long[] words = new long[32];
    private byte[] bytes = new byte[0];
    private int position;
    private int end;
    private long chunkTick;
    private long previousTick;
    /** Whether {@link #words} holds a record that has not been handed over. */
    private boolean isWaiting;

    private long first;
    private long second;

    public Unpacker(InputStream in) {
        this.in = new DataInputStream(in);
    }

    /** Waits for the next chunk, hands over its records, and returns its tick. */
    public long playChunk(Sink sink) throws IOException {
        readChunk();
        while (position < end) {
            unpack();
            sink.accept(words, 0);
        }
        return chunkTick;
    }

    /**
     * Hands over all records below a tick, and waits for as many chunks as that takes. The stream's ticks must never fall, and a
     * chunk's tick must be no higher than that of any later record.
     */
    public void playBelow(long tick, Sink sink) throws IOException {
        while (true) {
            if (isWaiting) {
                if (previousTick >= tick) {
                    return;
                }
                isWaiting = false;
                sink.accept(words, 0);
            }
            if (position < end) {
                unpack();
                isWaiting = true;
            } else if (chunkTick < tick) {
                readChunk();
            } else {
                return;
            }
        }
    }

    public boolean hasEnded() {
        return chunkTick == Packer.ENDED && position == end && !isWaiting;
    }

    private void readChunk() throws IOException {
        end = in.readInt();
        chunkTick = in.readLong();
        // A whole word is read for a number of any length.
        if (bytes.length < end + Long.BYTES) {
            bytes = new byte[end + end / 4 + Long.BYTES];
        }
        in.readFully(bytes, 0, end);
        position = 0;
    }

    private void unpack() {
        readTwo();
        long header = first | second << Integer.SIZE;
        int length = Header.length(header);
        if (length > words.length) {
            words = new long[2 * length];
        }
        words[0] = header;
        readTwo();
        previousTick += unfold(first);
        words[Header.TICK] = previousTick;
        apply(header, Header.ACCOUNT, second);
        for (int word = Header.ACCOUNT + 1; word < length; word += 2) {
            readTwo();
            apply(header, word, first);
            if (word + 1 < length) {
                apply(header, word + 1, second);
            }
        }
    }

    private void apply(long header, int word, long change) {
        int context = Packer.context(header, word);
        previous[context] += unfold(change);
        words[word] = previous[context];
    }

    private void readTwo() {
        int firstBytes = bytes[position] & 15;
        int secondBytes = (bytes[position] >>> 4) & 15;
        first = (long) Packer.LONGS.get(bytes, position + 1) & MASKS[firstBytes];
        second = (long) Packer.LONGS.get(bytes, position + 1 + firstBytes) & MASKS[secondBytes];
        position += 1 + firstBytes + secondBytes;
    }

    private static long unfold(long folded) {
        return (folded >>> 1) ^ -(folded & 1);
    }
}
