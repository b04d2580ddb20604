package kestrel.runtime;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.platform.Agent;
import kestrel.platform.Network;
import kestrel.platform.OffloadThread;
import kestrel.platform.Platform;
import kestrel.platform.SpareThread;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/**
 * The platform on a real machine. The thread that creates a loop owns it; other threads may only call {@link #post}
 * and {@link #stop}. {@link LoopThread} runs one in the background.
 */
public final class EventLoop implements Platform, AutoCloseable {
    /** A poll that took longer may have been interrupted by a pause of the whole process. */
    private static final long SUSPICIOUS_POLL_NANOS = 5_000_000;

    private static final int MAX_REPEATED_POLLS = 2;
    private static final long MAX_BLOCK_NANOS = 1_000_000_000;
    private static final long SELECTOR_PRECISION_NANOS = 1_000_000;
    private static final long SHORT_PARK_NANOS = 50_000;

    /** Longer than a slow sync, after which a loop that had gone to sleep would make its batch later still. */
    private static final long LINGER_NANOS = 5_000_000;

    /** With fewer, the kernel and the workers need all that the loop leaves. */
    private static final int LEAST_CORES_TO_OFFLOAD = 6;
    /** For a process that shares its host with no other of its cluster. */
    private static final int LEAST_OWN_CORES_TO_OFFLOAD = 4;
    /** Beyond those. It helps only if a core is idle whenever it wakes. */
    private static final int CORES_FOR_SPARE_THREAD = 2;
    /** Read once, because the parallel collector's answer moves as it resizes its spaces. */
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /**
     * How a loop waits and reports.
     *
     * @param spin whether to keep a core busy instead of blocking when idle
     * @param notes where {@link Platform#note} goes
     */
    public record Options(boolean spin, Transport transport, Consumer<String> notes) {
        /** Blocks when idle, and writes notes to standard error with the time. */
        public static Options defaults() {
            return new Options(
                    false,
                    Transport.best(),
                    note -> System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + note));
        }

        public Options withSpin(boolean newSpin) {
            return new Options(newSpin, transport, notes);
        }

        public Options withNotes(Consumer<String> newNotes) {
            return new Options(spin, transport, newNotes);
        }
    }

    private final Options options;
    private final long startNanos = System.nanoTime();
    private final long threadId = Thread.currentThread().threadId();
    private final ManualIoEventLoop netty;
    private final SocketNetwork network;
    private final List<ThreadWorker> workers = new ArrayList<>();
    private final List<Worker> urgentWorkers = new ArrayList<>();
    private final List<RealOffloadThread> offloadThreads = new ArrayList<>();
    private final List<RealSpareThread> spareThreads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final RandomGenerator random = new SecureRandom();
    private final AtomicLong lingeredNanos = new AtomicLong();
    private final ProcessEnds processEnds = new ProcessEnds();
    private @Nullable Starvation starvation;
    private @Nullable ProcessorWatch processor;
    private @Nullable BriefPolling briefPolling;
    private boolean mayStarve;
    private int leastCoresForOffloadThread = LEAST_CORES_TO_OFFLOAD;
    private volatile boolean ownsCore;
    private volatile boolean isAwaited = true;
    private volatile boolean stopping;
    private volatile boolean closed;

    public EventLoop() {
        this(Options.defaults());
    }

    public EventLoop(Options options) {
        this.options = options;
        netty = new ManualIoEventLoop(
                Thread.currentThread(), options.transport().handlers());
        network = new SocketNetwork(this, netty, options);
        sharpenTimers();
    }

    /**
     * Drives the agent until {@link #stop}, and may then be called again. Throws whatever the agent, a callback or a
     * worker threw, after which nothing more runs or is sent.
     */
    public void run(Agent agent) {
        try {
            // Netty recycles its buffers and queue entries only on threads that it knows.
            FastThreadLocalThread.runWithFastThreadLocal(() -> turnUntilStopped(agent));
        } catch (RuntimeException | Error e) {
            fail(e);
        }
        stopping = false;
        Throwable thrown = failure.get();
        if (thrown != null) {
            throw unchecked(thrown);
        }
    }

    /** For sockets of other protocols, which then share this loop's thread. Their owner flushes and closes them. */
    public EventLoopGroup netty() {
        return netty;
    }

    /**
     * From now on, this loop reaches the ports at which another loop of the process {@link Network#listenToCrowd listens to a crowd}
     * through memory. Call it on this loop's thread.
     */
    public void linkTo(EventLoop other) {
        network.use(new LoopLink(this, other));
    }

    /** Makes {@link #run} return after the current turn. Safe from any thread. */
    public void stop() {
        stopping = true;
        wake();
    }

    /** Runs the task on the loop's thread, before a step. Safe from any thread. Does nothing once closed. */
    public void post(Runnable task) {
        execute(() -> {
            try {
                if (isDelivering()) {
                    task.run();
                }
            } catch (RuntimeException | Error e) {
                fail(e);
            }
        });
    }

    private void execute(Runnable task) {
        try {
            netty.execute(task);
        } catch (RejectedExecutionException e) {
            if (!closed) {
                throw e;
            }
        }
    }

    @Override
    public void requireOwnThread() {
        if (!netty.inEventLoop()) {
            throw new WrongThreadException(Thread.currentThread().getName() + " uses what belongs to a loop's thread");
        }
    }

    @Override
    public long nanos() {
        return System.nanoTime() - startNanos;
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.get(ChronoField.MICRO_OF_SECOND);
    }

    /** The uptime counts a suspension, and the monotonic clock does not. */
    @Override
    public long suspendedNanos() {
        try {
            String uptime = Files.readString(Path.of("/proc/uptime"));
            return (long) (Double.parseDouble(uptime.substring(0, uptime.indexOf(' '))) * 1e9) - System.nanoTime();
        } catch (IOException _) {
            // Other systems do not say.
            return 0;
        }
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Worker newWorker(String name) {
        workers.add(new ThreadWorker(this, name, false));
        return workers.getLast();
    }

    @Override
    public Worker newUrgentWorker(String name) {
        workers.add(new ThreadWorker(this, name, true));
        urgentWorkers.add(workers.getLast());
        return urgentWorkers.getLast();
    }

    @Override
    public OffloadThread newOffloadThread(String name) {
        if (Runtime.getRuntime().availableProcessors() < leastCoresForOffloadThread) {
            return OffloadThread.NONE;
        }
        offloadThreads.add(new RealOffloadThread(this, name));
        return offloadThreads.getLast();
    }

    @Override
    public SpareThread newSpareThread(String name) {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores < leastCoresForOffloadThread + CORES_FOR_SPARE_THREAD) {
            return SpareThread.NONE;
        }
        spareThreads.add(new RealSpareThread(name, () -> IdleCores.isCrowded(cores)));
        return spareThreads.getLast();
    }

    @Override
    public void expectMemory(long bytes) {
        HeapWarmer.warmAtOnce(bytes);
    }

    @Override
    public long usedHeapBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public void collectGarbage() {
        Collector.collectAll();
    }

    /** The processor time that the loop's thread has used, without what it spent polling. Safe from any thread. */
    public long workedNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId) - lingeredNanos.get();
    }

    /** Says that no other busy process of the cluster runs on this host. Call it before any offload thread is made. */
    public void useWholeHost() {
        leastCoresForOffloadThread = LEAST_OWN_CORES_TO_OFFLOAD;
    }

    /** Starts to measure {@link #starvedShare}. Call it on the loop's thread. */
    public void watchStarvation() {
        watchCrowding();
        mayStarve = true;
    }

    /** The same for {@link #crowdedShare} alone. */
    public void watchCrowding() {
        starvation = starvation == null ? Starvation.ofThisThread() : starvation;
    }

    /** Starts to measure {@link #workNanos} and {@link #stalledNanos}, and to count stops of the whole process as starvation. */
    public void watchProcessor() {
        processor = ProcessorWatch.start();
    }

    @Override
    public long heapBytes() {
        return HEAP_BYTES;
    }

    @Override
    public long freeFiles() {
        return OpenFiles.free();
    }

    @Override
    public boolean polls() {
        return (ownsCore && isAwaited) || options.spin();
    }

    @Override
    public void setAwaited(boolean awaited) {
        // Each turn calls this, and a volatile write is a fence.
        if (isAwaited != awaited) {
            isAwaited = awaited;
        }
    }

    @Override
    public double starvedShare() {
        return Math.max(mayStarve ? crowdedShare() : 0, processor == null ? 0 : processor.stalledShare());
    }

    @Override
    public double crowdedShare() {
        return starvation == null ? 0 : starvation.share();
    }

    @Override
    public long processId() {
        return ProcessHandle.current().pid();
    }

    @Override
    public boolean isEnding(long processId) {
        return processEnds.hasBegun(processId);
    }

    @Override
    public long stalledNanos() {
        return processor == null ? 0 : processor.stalledNanos();
    }

    @Override
    public long workNanos() {
        return processor == null ? 0 : processor.workNanos();
    }

    @Override
    public void note(String message) {
        options.notes().accept(message);
    }

    /** Closes every socket, and waits for the tasks that workers have begun. No callback runs. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        network.close();
        processEnds.close();
        offloadThreads.forEach(RealOffloadThread::close);
        spareThreads.forEach(RealSpareThread::close);
        workers.forEach(ThreadWorker::close);
        var _ = netty.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!netty.isTerminated()) {
            netty.runNow();
        }
    }

    /** Netty swallows what a handler throws, so callbacks report it here. The first failure wins. */
    void fail(Throwable thrown) {
        if (failure.compareAndSet(null, thrown)) {
            wake();
        }
    }

    /** For a loop that serves the other's sockets. Call it on this loop's thread. */
    void pollBrieflyFor(EventLoop served) {
        briefPolling = new BriefPolling(served);
    }

    Poller poller() {
        return new Poller() {
            @Override
            public void setOwnsCore(boolean owns) {
                ownsCore = owns && options.transport() == Transport.EPOLL;
            }

            @Override
            public long workedNanos(long ranNanos) {
                return ranNanos - lingeredNanos.get();
            }
        };
    }

    List<RealOffloadThread> offloadThreads() {
        return offloadThreads;
    }

    /** For a thread that is about to wait for another, which may have failed. */
    void requireDelivering() {
        if (!isDelivering()) {
            throw new IllegalStateException("the process is stopping, so work was left undone", failure.get());
        }
    }

    List<Worker> urgentWorkers() {
        return urgentWorkers;
    }

    SocketNetwork sockets() {
        return network;
    }

    boolean isDelivering() {
        return !closed && failure.get() == null;
    }

    static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException exception ? exception : new IllegalStateException(thrown);
    }

    /** Linux lets a thread's timers fire 50 microseconds late, unless the thread asks for less. */
    private static void sharpenTimers() {
        try {
            Files.writeString(Path.of("/proc/" + Linux.threadId() + "/timerslack_ns"), "1000");
        } catch (IOException _) {
            // Other systems keep their own precision.
        }
    }

    void wake() {
        execute(() -> {});
    }

    private void turnUntilStopped(Agent agent) {
        long dueNanos = 0;
        while (!stopping && isDelivering()) {
            long nowNanos = poll(dueNanos);
            if (!isDelivering()) {
                return;
            }
            dueNanos = agent.step(nowNanos);
            if (isDelivering()) {
                dueNanos = Math.min(dueNanos, network.flush());
            }
        }
    }

    /** Returns a time by which the network has been read, so that a paused process does not blame its peers. */
    private long poll(long dueNanos) {
        long beforeNanos = nanos();
        waitForEvents(dueNanos <= beforeNanos ? 0 : Math.min(dueNanos - beforeNanos, MAX_BLOCK_NANOS));
        long nowNanos = nanos();
        for (int i = 0; i < MAX_REPEATED_POLLS && nowNanos - beforeNanos > SUSPICIOUS_POLL_NANOS; i++) {
            beforeNanos = nowNanos;
            netty.runNow();
            nowNanos = nanos();
        }
        return nowNanos;
    }

    /** Waking a thread costs the waker several microseconds, and under load the next event is rarely far off. */
    private void linger(long waitNanos, long lingerNanos) {
        long sinceNanos = nanos();
        long spentNanos = 0;
        boolean idle = true;
        while (spentNanos < Math.min(waitNanos, lingerNanos) && (idle = netty.runNow() == 0)) {
            spentNanos = nanos() - sinceNanos;
        }
        lingeredNanos.lazySet(lingeredNanos.getPlain() + spentNanos);
        if (idle && spentNanos < waitNanos) {
            netty.run(waitNanos - spentNanos);
        }
    }

    private void waitForEvents(long waitNanos) {
        if (waitNanos == 0 || options.spin()) {
            netty.runNow();
        } else if (polls()) {
            linger(waitNanos, LINGER_NANOS);
        } else if (options.transport() == Transport.EPOLL && briefPolling != null) {
            linger(waitNanos, briefPolling.nanos(nanos()));
        } else if (options.transport() == Transport.EPOLL) {
            netty.run(waitNanos);
        } else if (waitNanos >= 2 * SELECTOR_PRECISION_NANOS) {
            netty.run(waitNanos - SELECTOR_PRECISION_NANOS);
        } else if (netty.runNow() == 0) {
            LockSupport.parkNanos(Math.min(waitNanos, SHORT_PARK_NANOS));
            netty.runNow();
        }
    }
}
