package kestrel.bench.fleet;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.checker.Recording;
import kestrel.cluster.CommandException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** The director's end of one generator. A thread of its own keeps the generator's clock set and fetches its recordings. */
final class Member implements AutoCloseable {
    /** The clock is set by the quickest of this many round trips, which bounds its error best. */
    private static final int SAMPLES = 64;

    private static final long POLL_NANOS = 20_000_000;

    private record Sample(long roundTripNanos, long offsetNanos) {}

    private final Line control;
    private final Line record;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final List<Spool> spools = new CopyOnWriteArrayList<>();
    private volatile @Nullable RuntimeException failure;
    private Sample best = new Sample(0, 0);

    Member(Line control, Line record) {
        this.control = control;
        this.record = record;
    }

    void start() {
        for (int i = 0; i < SAMPLES; i++) {
            setClock();
        }
        Thread.ofPlatform().name("generator-" + control.peer()).daemon().start(this::fetch);
    }

    Decoder ask(Command command, Consumer<Encoder> question) {
        return control.ask(command, question);
    }

    /** Starts to fetch the next recording. The supplier waits for a chunk, and throws if the generator is lost. */
    Supplier<byte[]> fetchRecording(AtomicLong roomBytes) {
        Spool spool = new Spool(roomBytes);
        spools.add(spool);
        return spool;
    }

    void dismiss() {
        try {
            ask(Command.LEAVE, _ -> {});
        } catch (CommandException _) {
            // It hangs up both lines as it leaves, and the fetching thread may notice before the answer is read.
        }
    }

    @Override
    public void close() {
        control.close();
        record.close();
    }

    private void setClock() {
        long sentNanos = System.nanoTime();
        long theirs =
                record.ask(Command.CLOCK, out -> out.i64(best.offsetNanos)).i64();
        long roundTripNanos = System.nanoTime() - sentNanos;
        samples.add(new Sample(roundTripNanos, sentNanos + roundTripNanos / 2 - theirs));
        if (samples.size() > SAMPLES) {
            samples.remove();
        }
        best = Collections.min(samples, Comparator.comparingLong(Sample::roundTripNanos));
    }

    private void fetch() {
        try {
            while (true) {
                setClock();
                boolean more = false;
                for (int recording = 0; recording < spools.size(); recording++) {
                    more |= spools.get(recording).fetch(recording);
                }
                if (!more) {
                    LockSupport.parkNanos(POLL_NANOS);
                }
            }
        } catch (RuntimeException e) {
            failure = e;
            close();
        }
    }

    /** The chunks of one recording that the checker has yet to take. Once the shared room is full, they wait on the generator. */
    private final class Spool implements Supplier<byte[]> {
        private final Queue<byte[]> chunks = new ConcurrentLinkedQueue<>();
        private final AtomicLong roomBytes;
        private boolean ended;

        Spool(AtomicLong roomBytes) {
            this.roomBytes = roomBytes;
        }

        /** Returns whether more is likely to be waiting. */
        boolean fetch(int recording) {
            // The checker may be waiting for this recording in order to make room.
            if (ended || (roomBytes.get() < 0 && !chunks.isEmpty())) {
                return false;
            }
            Decoder answer = record.ask(Command.TAKE_CHUNK, out -> out.varint(recording));
            byte[] chunk = Arrays.copyOfRange(answer.array(), answer.offset(), answer.offset() + answer.remaining());
            ended = Recording.isLast(chunk);
            roomBytes.addAndGet(-chunk.length);
            chunks.add(chunk);
            return chunk.length > Recording.CHUNK_BYTES / 2;
        }

        @Override
        public byte[] get() {
            while (chunks.isEmpty()) {
                if (failure != null) {
                    throw failure;
                }
                LockSupport.parkNanos(POLL_NANOS / 4);
            }
            byte[] chunk = chunks.remove();
            roomBytes.addAndGet(chunk.length);
            return chunk;
        }
    }
}
