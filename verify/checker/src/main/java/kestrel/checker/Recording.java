package kestrel.checker;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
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
public final class Recording implements AutoCloseable {
    public static final int CHUNK_BYTES = 1 << 20;

    /** One for the first pair, and 120, which divide evenly among most numbers of checking threads. */
    static final int ROUTES = 121;

    static final int TICK_MOVED = 0x80;

    static final long ENDED = Long.MAX_VALUE;

    private static final int TOKEN_BITS = 40;

    private final History history;
    private final LongSupplier clockMicros;
    private final ChunkQueue sealed;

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
     * @param maxBytes recording fails once this much is waiting in memory
     * @param folder for what {@link #spill} moves out of memory
     */
    public Recording(int number, LongSupplier clockMicros, long maxBytes, Path folder) {
        this.clockMicros = clockMicros;
        sealed = new ChunkQueue(folder, maxBytes / CHUNK_BYTES);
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
        ByteBuffer chunk = sealed.poll();
        if (chunk == null) {
            synchronized (this) {
                seal(ended ? ENDED : nowMicros());
            }
            chunk = Objects.requireNonNull(sealed.poll());
        }
        int end = chunk.arrayOffset() + chunk.position();
        taker.accept(chunk.array(), end);
        sealed.recycle(chunk);
    }

    /** Moves a piece of any backlog to disk, and returns whether it did. Call it often, but not from the recording thread. */
    public boolean spill() {
        return sealed.spill();
    }

    /** Deletes what is on disk. */
    @Override
    public void close() {
        sealed.close();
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
        open = sealed.emptyChunk().position(Long.BYTES);
    }
}
