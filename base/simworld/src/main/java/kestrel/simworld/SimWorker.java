package kestrel.simworld;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;

/** Runs each task in one piece, some time after it was submitted, and reports once its disk calls would have ended. */
final class SimWorker implements Worker {
    private static final long MOST_START_NANOS = 150_000;
    private static final long LOOK_GAP_NANOS = 100_000_000;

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
            afterDiskTime(random.nextLong(MOST_START_NANOS + lastTaskNanos), slownessNanos, this::work);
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
        afterDiskTime(lastTaskNanos, slownessNanos, this::report);
    }

    /** A task is timed when it starts. If the disk recovers meanwhile, what is left of the task goes that much faster. */
    private void afterDiskTime(long nanos, long timedAtSlowness, Runnable then) {
        long slowness = Math.min(timedAtSlowness, process.host().disk().slownessNanos());
        long left = slowness < timedAtSlowness ? (long) ((double) nanos * slowness / timedAtSlowness) : nanos;
        if (left <= LOOK_GAP_NANOS) {
            world.after(left, then);
        } else {
            world.after(LOOK_GAP_NANOS, () -> afterDiskTime(left - LOOK_GAP_NANOS, slowness, then));
        }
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
