package kestrel.runtime;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.OffloadThread;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * A loop's offload thread. While it has a core to itself it polls between tasks and takes them all, so that the machine's data stays
 * in that core's cache. Otherwise it sleeps, and is woken only for what is worth it.
 */
final class RealOffloadThread implements OffloadThread, Poller {
    private static final int MAX_QUEUED = 16;
    private static final long LINGER_NANOS = 2_000_000;
    private static final int SPINS_BEFORE_SLEEP = 2000;
    private static final long SLEEP_NANOS = 50_000;

    private final EventLoop loop;
    private final Thread thread;
    private final OneToOneConcurrentArrayQueue<Runnable> queue = new OneToOneConcurrentArrayQueue<>(MAX_QUEUED);
    /** Of the tasks in the queue, by their tickets. */
    private final boolean[] isAwaited = new boolean[MAX_QUEUED];

    private final AtomicLong ended = new AtomicLong();
    /** Spent on tasks that clients wait for, on either thread. */
    private final AtomicLong awaitedNanos = new AtomicLong();

    private long started;
    private volatile boolean ownsCore;
    private volatile boolean asleep;
    private volatile boolean closed;

    RealOffloadThread(EventLoop loop, String name) {
        this.loop = loop;
        thread = Thread.ofPlatform().name(name).daemon().start(this::serve);
    }

    @Override
    public boolean hasThread() {
        return true;
    }

    @Override
    public long run(Task kind, Runnable task) {
        loop.requireOwnThread();
        boolean brief = kind == Task.TRIVIAL || (kind == Task.SMALL && !ownsCore);
        if (brief && hasEnded(started)) {
            runAndCount(task, true);
            ended.setRelease(++started);
            return started;
        }
        awaitEnd(started - MAX_QUEUED + 1);
        isAwaited[(int) (started % MAX_QUEUED)] = kind != Task.BACKGROUND;
        queue.add(task);
        // Either this thread then sees that the other sleeps, or the other sees the task.
        VarHandle.fullFence();
        if (asleep) {
            LockSupport.unpark(thread);
        }
        return ++started;
    }

    @Override
    public boolean hasEnded(long ticket) {
        return ended.getAcquire() >= ticket;
    }

    @Override
    public boolean isIdle() {
        return hasEnded(started);
    }

    @Override
    public void drain() {
        awaitEnd(started);
    }

    @Override
    public void setOwnsCore(boolean owns) {
        ownsCore = owns;
    }

    @Override
    public long workedNanos(long ranNanos) {
        return awaitedNanos.get();
    }

    void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runAndCount(Runnable task, boolean awaited) {
        long sinceNanos = System.nanoTime();
        task.run();
        if (awaited) {
            awaitedNanos.setRelease(awaitedNanos.getPlain() + System.nanoTime() - sinceNanos);
        }
    }

    private void awaitEnd(long ticket) {
        for (int spins = 0; !hasEnded(ticket); spins++) {
            loop.requireDelivering();
            if (spins < SPINS_BEFORE_SLEEP) {
                Thread.onSpinWait();
            } else {
                LockSupport.parkNanos(SLEEP_NANOS);
            }
        }
    }

    private void serve() {
        try {
            while (!closed) {
                Runnable task = queue.poll();
                if (task == null) {
                    awaitTask();
                } else {
                    kestrel.platform.T.busy();runAndCount(task, isAwaited[(int) (ended.get() % MAX_QUEUED)]);kestrel.platform.T.idle();
                    ended.incrementAndGet();
                    loop.wake();
                }
            }
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        }
    }

    private void awaitTask() {
        long untilNanos = System.nanoTime() + LINGER_NANOS;
        while (ownsCore && queue.isEmpty() && System.nanoTime() - untilNanos < 0) {
            Thread.onSpinWait();
        }
        asleep = true;
        if (queue.isEmpty() && !closed) {
            LockSupport.park(this);
        }
        asleep = false;
    }
}
