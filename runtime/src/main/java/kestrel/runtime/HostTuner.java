package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** A background thread that keeps page faults and other threads out of the way of a process's loops, where Linux lets it. */
public final class HostTuner {
    private static final long STEP_NANOS = 400_000_000;
    private static final long SLICE_NANOS = 300_000;

    /** Every acknowledgement waits for its syncs. */
    private static final String URGENT_WORKER = "log-writer";

    private final Queue<CoreKeeper.Loop> newLoops = new ConcurrentLinkedQueue<>();
    private final boolean warmsHeap;
    private final boolean keepsCores;

    private HostTuner(boolean warmsHeap, boolean keepsCores) {
        this.warmsHeap = warmsHeap;
        this.keepsCores = keepsCores;
    }

    /**
     * At most once in a process. Warming the heap is for the serial collector only.
     *
     * @param delay for which the process has better uses for the cores
     */
    public static HostTuner start(Duration delay, boolean warmsHeap, boolean keepsCores) {
        HostTuner tuner = new HostTuner(warmsHeap, keepsCores);
        Thread.ofPlatform().name("host-tuner").daemon().start(() -> tuner.run(delay));
        return tuner;
    }

    /**
     * Called on its thread, lets a loop have a core of its own while it is busy.
     *
     * @param yields whether it is one of many alike, which must share the cores evenly when all are busy
     */
    public void favour(EventLoop loop, boolean yields) {
        try {
            newLoops.add(new CoreKeeper.Loop(loop, Linux.threadId(), yields));
        } catch (IOException _) {
            // Not Linux.
        }
    }

    private void run(Duration delay) {
        LockSupport.parkNanos(delay.toNanos());
        try {
            Linux linux = new Linux();
            HeapWarmer heap = warmsHeap ? new HeapWarmer(linux) : null;
            BitSet allowed = linux.allowedCores();
            CoreKeeper cores = keepsCores && allowed.cardinality() >= CoreKeeper.LEAST_CORES
                    ? new CoreKeeper(linux, allowed, new CoreLocks(lockFile()))
                    : null;
            for (int writer : threadsNamed(URGENT_WORKER)) {
                linux.shortenSlice(writer, SLICE_NANOS);
            }
            while (true) {
                for (CoreKeeper.Loop loop = newLoops.poll(); loop != null; loop = newLoops.poll()) {
                    linux.shortenSlice(loop.threadId, SLICE_NANOS);
                    if (cores != null) {
                        cores.watch(loop);
                    }
                }
                if (heap != null) {
                    heap.step();
                }
                if (cores != null) {
                    cores.step(System.nanoTime());
                }
                LockSupport.parkNanos(STEP_NANOS);
            }
        } catch (IOException | RuntimeException _) {
            // Elsewhere the system's own choices stand, which costs only speed.
        }
    }

    private static List<Integer> threadsNamed(String name) {
        return Linux.threadIds().stream()
                .filter(id -> name.equals(Linux.threadName(id)))
                .toList();
    }

    private static Path lockFile() {
        return Path.of("/tmp", "kestrel-cores-" + System.getProperty("user.name"));
    }
}
