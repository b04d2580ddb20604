package kestrel.replication.watch;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Platform;
import kestrel.platform.Worker;

/**
 * A small pool of workers for polling storage that may hang. A poll that hangs keeps its worker, and the next poll
 * takes another.
 */
public final class StorageProbeWorkers {
    /** At a look a second, this outlasts a bucket's timeout. */
    private static final int MOST = 32;

    private final Platform platform;
    private final String name;
    private final ArrayDeque<Worker> idle = new ArrayDeque<>();
    private int busy;

    public StorageProbeWorkers(Platform platform, String name) {
        this.platform = platform;
        this.name = name;
        idle.push(platform.newWorker(name));
    }

    public boolean isIdle() {
        return busy == 0;
    }

    public boolean hasRoom() {
        return busy < MOST;
    }

    /** As {@link Worker#submit}, but looks may overlap, and end in any order. */
    public <T> void submit(Supplier<T> look, Consumer<T> done) {
        Worker worker = idle.isEmpty() ? platform.newWorker(name) : idle.pop();
        busy++;
        worker.submit(look, found -> {
            busy--;
            idle.push(worker);
            done.accept(found);
        });
    }
}
