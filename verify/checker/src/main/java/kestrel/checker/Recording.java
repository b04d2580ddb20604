package kestrel.checker;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Packing;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;
import kestrel.checker.recording.Varints;

/**
 * One thread's history as bytes, for a checker on another machine to read through a {@link RecordingMerger}.
 *
 * <p>A chunk is the time up to which the recording is complete (8 bytes), then records. A record is its route and whether the
 * tick has moved (1 byte), then the microseconds since the record before as a varint, and its {@link Packing}.
 */
public final class Recording {
    public static final int CHUNK_BYTES = 1 << 20;

    /** Divides evenly among most numbers of checking threads. */
    static final int ROUTES = 120;

    static final int TICK_MOVED = 0x80;

    static final long ENDED = Long.MAX_VALUE;

    private static final int TOKEN_BITS = 40;

    private final History history;
    private final LongSupplier clockMicros;
    private final long maxChunks;
    private final ArrayDeque<ByteBuffer> sealed = new ArrayDeque<>();
    /** Chunks are reused, since allocating large arrays stalled every sender for a tenth of a second. */
    private final ArrayDeque<ByteBuffer> free = new ArrayDeque<>();

    private ByteBuffer open = ByteBuffer.allocate(CHUNK_BYTES).position(Long.BYTES);
    private final Packing packing = new Packing();
    private long recordMicros;
    private long sealedMicros;
    private long tick;
    private boolean ended;

    /**
     * Starts an empty recording.
     *
     * @param number differs among the recordings of a run
     * @param clockMicros positive, and the same on all machines to well within the time of a request
     * @param maxBytes recording fails once this much is waiting to be taken
     */
    public Recording(int number, LongSupplier clockMicros, long maxBytes) {
        this.clockMicros = clockMicros;
        maxChunks = maxBytes / CHUNK_BYTES;
        Sink[] routes = new Sink[ROUTES];
        Arrays.setAll(routes, route -> (Sink) (words, at) -> write(route, words, at));
        // Tokens come from this clock, and must not meet another recording's.
        history = new Recorder(routes, new AtomicLong((number + 1L) << TOKEN_BITS), ParallelChecker.RECORDS_PER_TICK);
    }

    public History history() {
        return history;
    }

    /** Gives the next chunk and its length. The bytes are valid only during the call. Any one thread may call it. */
    @SuppressWarnings("ByteBufferBackingArray") // every chunk has an array of its own
    public void take(ObjIntConsumer<byte[]> taker) {
        ByteBuffer chunk;
        synchronized (this) {
            if (sealed.isEmpty()) {
                seal(ended ? ENDED : nowMicros());
            }
            chunk = sealed.remove();
        }
        int end = chunk.arrayOffset() + chunk.position();
        taker.accept(chunk.array(), end);
        synchronized (this) {
            free.add(chunk);
        }
    }

    /** Nothing more is recorded. */
    public synchronized void end() {
        ended = true;
    }

    public static boolean isLast(byte[] chunk) {
        return ByteBuffer.wrap(chunk).getLong() == ENDED;
    }

    private synchronized void write(int route, long[] words, int at) {
        if (ended) {
            return;
        }
        long nowMicros = nowMicros();

        open.put((byte) (route | (words[at + Header.TICK] == tick ? 0 : TICK_MOVED)));
        tick = words[at + Header.TICK];
        Varints.put(open, nowMicros - recordMicros);
        recordMicros = nowMicros;
        packing.pack(words, at, open);
        if (open.remaining() < Packing.MAX_RECORD_BYTES) {
            if (sealed.size() >= maxChunks) {
                throw new IllegalStateException("the checker has fallen further behind than this machine can remember");
            }
            seal(nowMicros);
        }
    }

    /** The clock is corrected now and then, but a recording never goes back. */
    private long nowMicros() {
        return Math.max(clockMicros.getAsLong(), Math.max(recordMicros, sealedMicros));
    }

    private void seal(long throughMicros) {
        sealedMicros = throughMicros;
        sealed.add(open.putLong(0, throughMicros));
        open = (free.isEmpty() ? ByteBuffer.allocate(CHUNK_BYTES) : free.removeLast()).position(Long.BYTES);
    }
}
