package kestrel.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.OffloadThread;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/** A background thread that keeps page faults and other threads out of the way of a process's loops, where Linux lets it. */
public final class HostTuner {
    private static final long STEP_NANOS = 400_000_000;
    private static final long SLICE_NANOS = 300_000;

    private final Queue<PinnableThread> newcomers = new ConcurrentLinkedQueue<>();
    private final Queue<Integer> subordinates = new ConcurrentLinkedQueue<>();
    private final @Nullable Runnable tables;
    private final boolean keepsCores;

    private HostTuner(@Nullable Runnable tables, boolean keepsCores) {
        this.tables = tables;
        this.keepsCores = keepsCores;
    }

    /**
     * At most once in a process.
     *
     * @param delay for which the process has better uses for the cores
     * @param tables warms the memory of the tables, in a process that has the serial collector. Its heap is then warmed too
     */
    public static HostTuner start(Duration delay, @Nullable Runnable tables, boolean keepsCores) {
        HostTuner tuner = new HostTuner(tables, keepsCores);
        Thread.ofPlatform().name("host-tuner").daemon().start(() -> tuner.run(delay));
        return tuner;
    }

    /**
     * Called on its thread, lets a loop, its offload threads and its urgent workers each have a core of their own while they are busy.
     *
     * @param yields whether it is one of many alike, which must share the cores evenly when all are busy
     */
    public void favour(EventLoop loop, boolean yields) {
        admitThisThread(yields ? PinnableThread.Kind.YIELDING_LOOP : PinnableThread.Kind.LOOP, loop.poller());
        for (RealOffloadThread offloadThread : loop.offloadThreads()) {
            offloadThread.run(
                    OffloadThread.Task.BACKGROUND, () -> admitThisThread(PinnableThread.Kind.OFFLOAD, offloadThread));
        }
        for (Worker worker : loop.urgentWorkers()) {
            worker.submit(() -> admitThisThread(PinnableThread.Kind.WORKER, null), () -> {});
        }
    }

    /** As {@link #favour} for one of dozens of loops on a host. */
    public void favourInCrowd(EventLoop loop) {
        admitThisThread(PinnableThread.Kind.CROWDED_LOOP, loop.poller());
    }

    /**
     * Called on a thread whose work all passes through the process's main loop, puts it behind that loop where they share a core. With equal
     * shares, a gateway's six API threads on four cores left its loop a quarter of one. Threads that it starts are as far behind.
     */
    public void putBehindLoop() {
        try {
            subordinates.add(Linux.threadId());
        } catch (IOException _) {
            // Not Linux.
        }
    }

    private void admitThisThread(PinnableThread.Kind kind, @Nullable Poller poller) {
        try {
            newcomers.add(new PinnableThread(kind, Linux.threadId(), poller));
        } catch (IOException _) {
            // Not Linux.
        }
    }

    private void run(Duration delay) {
        LockSupport.parkNanos(delay.toNanos());
        try {
            Linux linux = new Linux();
            HeapWarmer heap = tables != null ? new HeapWarmer(linux) : null;
            BackgroundThreads chores = new BackgroundThreads();
            CoreKeeper cores = keepsCores ? coreKeeper(linux) : null;
            while (true) {
                for (Integer threadId; (threadId = subordinates.poll()) != null; ) {
                    linux.lowerPriority(threadId);
                }
                for (PinnableThread tenant = newcomers.poll(); tenant != null; tenant = newcomers.poll()) {
                    linux.shortenSlice(tenant.threadId, SLICE_NANOS);
                    if (cores != null) {
                        cores.watch(tenant);
                    }
                }
                chores.step(linux);
                if (heap != null && tables != null) {
                    heap.step();
                    tables.run();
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

    /** Null where no core can be claimed. */
    private static @Nullable CoreKeeper coreKeeper(Linux linux) {
        try {
            CoreLimits limits = CoreLimits.read(linux);
            return limits.claimable().length == 0
                    ? null
                    : new CoreKeeper(linux, limits, new CoreLocks(CoreLocks.usualFile()));
        } catch (IOException _) {
            return null;
        }
    }
}
