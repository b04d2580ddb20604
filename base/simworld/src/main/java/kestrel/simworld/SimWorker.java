package kestrel.simworld;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;

/** Runs each task in one piece, some time after it was submitted, and reports once its disk calls would have ended. */
final class SimWorker implements Worker {
    private static final long MOST_START_NANOS = 150_000;

    private final World world;
    private final SimProcess process;
    private final SplittableRandom random;

    /** Each task returns its callback. */
    private final ArrayDeque<Supplier<Runnable>> tasks = new ArrayDeque<>();

    private final ArrayDeque<Runnable> finished = new ArrayDeque<>();
    private boolean busy;
    private long lastTaskNanos;
    /** The disk's, when the last task was timed. */
    private long slownessNanos;

    SimWorker(World world, SimProcess process, SplittableRandom random) {
        this.world = world;
        this.process = process;
        this.random = random;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> done) {
        process.requireOwnThread();
        tasks.add(() -> {
            T result = task.get();
            return () -> done.accept(result);
        });
        startNext();
    }

    @Override
    public void drain() {
        while (!tasks.isEmpty()) {
            runOne();
        }
    }

    private void startNext() {
        if (!busy && !tasks.isEmpty()) {
            busy = true;
            // On a slow disk the effects come late too, not just the report.
            process.afterDiskTime(random.nextLong(MOST_START_NANOS + lastTaskNanos), slownessNanos, this::work);
        }
    }

    private void work() {
        if (!process.isAlive()) {
            return;
        }
        if (process.pausedForNanos() > 0) {
            world.after(process.pausedForNanos(), this::work);
            return;
        }
        if (!tasks.isEmpty()) {
            process.guard(this::runOne);
        }
        lastTaskNanos = process.host().takeDiskNanos();
        slownessNanos = process.host().disk().slownessNanos();
        process.afterDiskTime(lastTaskNanos, slownessNanos, this::report);
    }

    private void runOne() {
        process.runAsTask(() -> finished.add(tasks.remove().get()));
    }

    private void report() {
        while (!finished.isEmpty()) {
            process.post(finished.remove());
        }
        busy = false;
        startNext();
    }
}
