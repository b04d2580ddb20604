package kestrel.replication.watch;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Platform;
import kestrel.platform.Worker;

/**
 * A small pool of workers for polling storage that may hang. A poll that hangs keeps its worker, and the next poll
 * takes another. Calls on a dead mount never return, even once it has been made anew. So a full pool still grows, ever more slowly:
 * by about a hundred workers in a year.
 */
public final class StorageProbeWorkers {
    /** At a look a second, this outlasts a bucket's timeout. */
    private static final int MOST = 32;

    private static final long LEAST_GAP_NANOS = 10_000_000_000L;
    /** The next worker comes after this part of the time for which all have been busy. */
    private static final int GAP_DIVISOR = 8;

    private final Platform platform;
    private final String name;
    private final ArrayDeque<Worker> idle = new ArrayDeque<>();
    private int busy;
    private long lastEndNanos;
    private long growsAtNanos;

    public StorageProbeWorkers(Platform platform, String name) {
        this.platform = platform;
        this.name = name;
        idle.push(platform.newWorker(name));
        lastEndNanos = platform.nanos();
    }

    public boolean isIdle() {
        return busy == 0;
    }

    public boolean hasRoom() {
        return busy < MOST || !idle.isEmpty() || platform.nanos() >= growsAtNanos;
    }

    /** As {@link Worker#submit}, but looks may overlap, and end in any order. */
    public <T> void submit(Supplier<T> look, Consumer<T> done) {
        Worker worker = idle.isEmpty() ? platform.newWorker(name) : idle.pop();
        busy++;
        long nowNanos = platform.nanos();
        growsAtNanos = nowNanos + Math.max(LEAST_GAP_NANOS, (nowNanos - lastEndNanos) / GAP_DIVISOR);
        worker.submit(look, found -> {
            busy--;
            lastEndNanos = platform.nanos();
            idle.push(worker);
            done.accept(found);
        });
    }
}
