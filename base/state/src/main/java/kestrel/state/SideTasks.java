package kestrel.state;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Work that a machine sets aside because it needs no table. The tasks run one at a time and in order, each on whichever comes to it first: a
 * spare thread, or the machine's own once it needs the result. So the machine never waits for a thread that is asleep, or that there is no
 * core for, and what it writes cannot depend on who ran what. Each task sees all that came before it was added, and what earlier tasks did.
 */
public final class SideTasks {
    private static final int CAPACITY = 8;
    /** A task takes microseconds, so after this many its thread has lost its core. */
    private static final int SPINS_BEFORE_SLEEP = 5000;

    private static final long SLEEP_NANOS = 20_000;

    private final BooleanSupplier runNext = this::runNext;
    private final @Nullable Runnable[] tasks = new Runnable[CAPACITY];
    private final AtomicLong added = new AtomicLong();

    /** Twice the number of tasks that have ended, plus one while the next is running. */
    private final AtomicLong progress = new AtomicLong();

    private volatile @Nullable Throwable failure;

    private Predicate<BooleanSupplier> spareThread = _ -> false;

    /** See {@link ReplicatedMachine#useSpareThread}. */
    public void offerTo(Predicate<BooleanSupplier> thread) {
        spareThread = thread;
    }

    /** Returns whether a spare thread is looking for tasks. If not, one may come soon. */
    public boolean callForHelp() {
        return spareThread.test(runNext);
    }

    /** Returns the ticket for {@link #finish}. */
    public long add(Runnable task) {
        long ticket = added.getPlain() + 1;
        finish(ticket - CAPACITY);
        tasks[(int) (ticket % CAPACITY)] = task;
        added.set(ticket);
        var _ = callForHelp();
        return ticket;
    }

    /** Returns once that task has ended. It throws if any task has. */
    public void finish(long ticket) {
        for (int spins = 0; progress.get() / 2 < ticket && failure == null; ) {
            if (runNext()) {
                spins = 0;
            } else if (spins++ < SPINS_BEFORE_SLEEP) {
                Thread.onSpinWait();
            } else {
                LockSupport.parkNanos(SLEEP_NANOS);
            }
        }
        if (failure instanceof RuntimeException thrown) {
            throw thrown;
        } else if (failure instanceof Error thrown) {
            throw thrown;
        }
    }

    public void finishAll() {
        finish(added.getPlain());
    }

    /** For any thread. Returns whether it ran a task. None runs after one that has failed. */
    private boolean runNext() {
        long seen = progress.get();
        if (seen % 2 != 0 || seen / 2 == added.get() || !progress.compareAndSet(seen, seen + 1)) {
            return false;
        }
        try {
            Objects.requireNonNull(tasks[(int) ((seen / 2 + 1) % CAPACITY)]).run();
            progress.set(seen + 2);
        } catch (RuntimeException | Error e) {
            failure = e;
        }
        return true;
    }
}
