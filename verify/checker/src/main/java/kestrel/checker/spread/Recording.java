package kestrel.checker.spread;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import kestrel.checker.History;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Lane;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;

/**
 * One thread's history, on its way to the pair stages of a spread check. The recording thread only reads the clock and copies
 * each record. Another thread packs them into a stream for each stage, so the first takes no lock and never waits for a stream.
 *
 * <p>Its ticks are microseconds, so recordings need no common counter. Where a {@link Recorder} must show that one record came
 * before another, the second gets a higher tick even if the clock has not moved. Between recordings the order may be wrong by their
 * clocks' error. That cannot accuse the venue: what one client does reaches another only after four network hops or more.
 */
public final class Recording implements AutoCloseable {
    private static final long PACK_NANOS = 5_000_000;

    private static final int PASSES_PER_FLUSH = 16;

    private static final long SPILL_NANOS = 100_000_000;
    private static final int TOKEN_BITS = 40;

    private final int number;
    private final History history;
    private final LongSupplier clockMicros;
    private final Lane unpacked = new Lane(() -> this.stopped);
    private final ChunkQueue[] sealed;
    private final StreamPacker packer;
    private final Workers workers = new Workers();
    private volatile boolean ended;
    private volatile boolean stopped;
    private volatile boolean closed;

    // The recording thread's.
    private long recorderTick;

    /**
     * Starts an empty recording.
     *
     * @param number from zero, among the recordings of a run
     * @param clockMicros since the check began, and the same on all machines to well within the time of a request
     * @param maxBytes recording fails once this much is waiting in memory
     * @param folder for a backlog
     */
    public Recording(int number, Division division, LongSupplier clockMicros, long maxBytes, Path folder) {
        this.number = number;
        this.clockMicros = clockMicros;
        int stages = division.pairStages();
        sealed = new ChunkQueue[stages];
        Arrays.setAll(sealed, _ -> new ChunkQueue(folder, maxBytes / stages));
        packer = new StreamPacker(sealed);
        Sink[] sinks = new Sink[stages];
        Arrays.setAll(sinks, stage -> (Sink) (words, at) -> write(stage, words, at));
        // Tokens come from this counter, and must not meet another recording's.
        history = new Recorder(sinks, new AtomicLong((number + 1L) << TOKEN_BITS), Integer.MAX_VALUE);
    }

    public History history() {
        return history;
    }

    /** Starts the threads that pack the streams, send them, and move any backlog to disk. */
    public void startSending(Outlets outlets) {
        workers.start("pack-" + number, this::packUntilEnded);
        for (int i = 0; i < sealed.length; i++) {
            int stage = i;
            workers.start(
                    "record-" + number + "-" + stage, () -> send(stage, outlets.open(Route.records(number, stage))));
        }
        workers.start("spill-" + number, () -> {
            while (!closed) {
                if (!spill()) {
                    LockSupport.parkNanos(SPILL_NANOS);
                }
            }
        });
    }

    public void throwIfFailed() {
        workers.throwIfFailed();
    }

    /** Nothing more is recorded. */
    public void end() {
        ended = true;
    }

    /** Gives up on what has not been sent, and deletes what is on disk. */
    @Override
    public void close() {
        closed = true;
        Arrays.stream(sealed).forEach(ChunkQueue::close);
    }

    /** Moves a piece of each backlog to disk, and returns whether there was any. */
    boolean spill() {
        boolean any = false;
        for (ChunkQueue queue : sealed) {
            any |= queue.spill();
        }
        return any;
    }

    /**
     * Packs all that has been recorded. A record that was timed before this pass and is published after it counts as made at the pass,
     * which is true enough: what it records has not left yet, or arrived earlier still.
     */
    void packRecorded() {
        long nowMicros = clockMicros.getAsLong();
        unpacked.drain(Long.MAX_VALUE, packer);
        packer.advanceTo(nowMicros);
    }

    private void write(int stage, long[] words, int at) {
        if (!ended) {
            long tick = words[at + Header.TICK];
            words[at + Header.TICK] = StreamPacker.note(clockMicros.getAsLong(), stage, tick != recorderTick);
            recorderTick = tick;
            unpacked.accept(words, at);
        }
    }

    private void packUntilEnded() {
        try {
            for (long pass = 1; !ended && !closed; pass++) {
                packRecorded();
                if (pass % PASSES_PER_FLUSH == 0) {
                    packer.flush();
                }
                LockSupport.parkNanos(PACK_NANOS);
            }
            packRecorded();
            packer.end();
        } finally {
            stopped = true;
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // every chunk has an array of its own
    private void send(int stage, OutputStream out) throws IOException {
        for (ByteBuffer chunk = sealed[stage].take(); chunk != null; chunk = sealed[stage].take()) {
            out.write(chunk.array(), 0, chunk.position());
            out.flush();
            sealed[stage].recycle(chunk);
        }
    }
}
