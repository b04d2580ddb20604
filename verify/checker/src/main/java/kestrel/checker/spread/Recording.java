package kestrel.checker.spread;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import kestrel.checker.History;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Packer;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;

/**
 * One thread's history, on its way to the pair stages of a spread check. It is a stream for each stage, and the recording thread
 * never waits for one.
 *
 * <p>Its ticks are microseconds, so recordings need no common counter. Where a {@link Recorder} must show that one record came
 * before another, the second gets a higher tick even if the clock has not moved. Between recordings the order may be wrong by their
 * clocks' error. That cannot accuse the venue: what one client does reaches another only after four network hops or more.
 */
public final class Recording implements AutoCloseable {
    /** A stage hears of a quiet recording this often. Each time takes the recording thread's lock. */
    private static final long QUIET_MILLIS = 100;

    private static final int TOKEN_BITS = 40;

    private final int number;
    private final History history;
    private final LongSupplier clockMicros;
    private final Packer[] open;
    private final ChunkQueue[] sealed;
    private final Workers workers = new Workers();
    /** Wakes the sending threads at the end. */
    private final CountDownLatch ending = new CountDownLatch(1);

    private long recorderTick;
    private long tick;
    private boolean ended;
    private volatile boolean closed;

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
        open = new Packer[stages];
        Arrays.setAll(open, stage -> new Packer(sealed[stage].emptyChunk()));
        Sink[] sinks = new Sink[stages];
        Arrays.setAll(sinks, stage -> (Sink) (words, at) -> write(stage, words, at));
        // Tokens come from this counter, and must not meet another recording's.
        history = new Recorder(sinks, new AtomicLong((number + 1L) << TOKEN_BITS), Integer.MAX_VALUE);
    }

    public History history() {
        return history;
    }

    /** Starts the threads that send the streams, and that move any backlog to disk. */
    public void startSending(Outlets outlets) {
        for (int i = 0; i < open.length; i++) {
            int stage = i;
            workers.start(
                    "record-" + number + "-" + stage, () -> send(stage, outlets.open(Route.records(number, stage))));
        }
        workers.start("spill-" + number, () -> {
            while (!closed) {
                if (!spill()) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(QUIET_MILLIS));
                }
            }
        });
    }

    public void throwIfFailed() {
        workers.throwIfFailed();
    }

    /** Nothing more is recorded. */
    public synchronized void end() {
        ended = true;
        ending.countDown();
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

    @SuppressWarnings("ByteBufferBackingArray") // every chunk has an array of its own
    private void send(int stage, OutputStream out) throws IOException {
        while (!closed) {
            ByteBuffer chunk = sealed[stage].poll();
            boolean isQuiet = chunk == null;
            if (chunk == null) {
                byte[] next = sealed[stage].emptyChunk();
                synchronized (this) {
                    tick = Math.max(tick, clockMicros.getAsLong());
                    sealed[stage].add(open[stage].seal(ended ? Packer.ENDED : tick, next));
                }
                chunk = Objects.requireNonNull(sealed[stage].poll());
            }
            out.write(chunk.array(), 0, chunk.position());
            out.flush();
            if (chunk.getLong(Integer.BYTES) == Packer.ENDED) {
                return;
            }
            sealed[stage].recycle(chunk);
            if (isQuiet) {
                rest();
            }
        }
    }

    private void rest() {
        try {
            var _ = ending.await(QUIET_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private synchronized void write(int stage, long[] words, int at) {
        if (ended) {
            return;
        }
        // The clock is corrected now and then, but a recording never goes back.
        tick = Math.max(clockMicros.getAsLong(), words[at + Header.TICK] == recorderTick ? tick : tick + 1);
        recorderTick = words[at + Header.TICK];
        words[at + Header.TICK] = tick;
        Packer packer = open[stage];
        packer.accept(words, at);
        if (packer.size() > ChunkQueue.CHUNK_BYTES - Packer.maxBytes(Recorder.MAX_RECORD_WORDS)) {
            sealed[stage].add(packer.seal(tick, sealed[stage].emptyChunk()));
        }
    }
}
