package kestrel.bench.fleet;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import kestrel.cluster.CommandException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The director's handle on one remote generator or checker of a distributed benchmark. A thread of its own keeps that
 * machine's clock in step with the director's, so that their times can be merged, and notices if it is lost.
 */
final class Member implements AutoCloseable {
    /** The clock is set by the quickest of this many round trips, which bounds its error best. */
    private static final int SAMPLES = 64;

    private static final long POLL_NANOS = 20_000_000;

    private record Sample(long roundTripNanos, long offsetNanos) {}

    enum Job {
        GENERATOR,
        CHECKER;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    final Job job;
    private final Line control;
    private final Line clock;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private volatile @Nullable RuntimeException failure;
    private Sample best = new Sample(0, 0);

    Member(Job job, Line control, Line clock) {
        this.job = job;
        this.control = control;
        this.clock = clock;
    }

    void start() {
        for (int i = 0; i < SAMPLES; i++) {
            setClock();
        }
        Thread.ofPlatform().name(job + "-" + control.peer()).daemon().start(this::keepClock);
    }

    Decoder ask(Command command, Consumer<Encoder> question) {
        try {
            return control.ask(job, command, question);
        } catch (CommandException e) {
            throwIfLost();
            throw e;
        }
    }

    void throwIfLost() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    void dismiss() {
        try {
            ask(Command.LEAVE, _ -> {});
        } catch (CommandException _) {
            // It hangs up both lines as it leaves, and the clock's thread may notice before the answer is read.
        }
    }

    @Override
    public void close() {
        control.close();
        clock.close();
    }

    private void setClock() {
        long sentNanos = System.nanoTime();
        long theirs =
                clock.ask(job, Command.CLOCK, out -> out.i64(best.offsetNanos)).i64();
        long roundTripNanos = System.nanoTime() - sentNanos;
        samples.add(new Sample(roundTripNanos, sentNanos + roundTripNanos / 2 - theirs));
        if (samples.size() > SAMPLES) {
            samples.remove();
        }
        best = Collections.min(samples, Comparator.comparingLong(Sample::roundTripNanos));
    }

    private void keepClock() {
        try {
            while (true) {
                setClock();
                LockSupport.parkNanos(POLL_NANOS);
            }
        } catch (RuntimeException e) {
            failure = e;
            close();
        }
    }
}
