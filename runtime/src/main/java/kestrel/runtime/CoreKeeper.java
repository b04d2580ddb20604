package kestrel.runtime;

import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * On a large host, gives each busy loop a core of its own and keeps the process's other threads off all such cores.
 * Linux tends to wake a thread on its waker's core, where the two then take turns for milliseconds beside idle cores.
 * A loop gives its core back when it falls quiet, and one that yields also when the host has none to spare.
 */
final class CoreKeeper {
    static final int LEAST_CORES = 16;

    private static final double BUSY_SHARE = 0.3;
    private static final double QUIET_SHARE = 0.1;
    /** A loop that waits this much for its own core shares it with some other program. */
    private static final double DISTURBED_SHARE = 0.25;

    private static final double IDLE_CORES_TO_CLAIM = 2.5;
    private static final double IDLE_CORES_TO_KEEP = 0.5;
    /** The unit of the times in {@code /proc/stat}. */
    private static final long TICK_NANOS = 10_000_000;

    static final class Loop {
        final EventLoop events;
        final int threadId;
        final boolean yields;
        long ranNanos;
        long waitedNanos;

        @Nullable
        FileLock core;

        Loop(EventLoop events, int threadId, boolean yields) {
            this.events = events;
            this.threadId = threadId;
            this.yields = yields;
        }
    }

    private final Linux linux;
    private final BitSet allowed;
    private final CoreLocks locks;
    private final List<Loop> loops = new ArrayList<>();
    private final long[] idleTicks;
    private Map<Integer, BitSet> applied = Map.of();
    private long steppedNanos;

    CoreKeeper(Linux linux, BitSet allowed, CoreLocks locks) {
        this.linux = linux;
        this.allowed = allowed;
        this.locks = locks;
        idleTicks = new long[allowed.length()];
    }

    void watch(Loop loop) {
        loops.add(loop);
    }

    void step(long nowNanos) throws IOException {
        double passedNanos = steppedNanos == 0 ? Double.POSITIVE_INFINITY : (double) (nowNanos - steppedNanos);
        steppedNanos = nowNanos;
        BitSet free = locks.unclaimed(allowed);
        double idleCores = idleNanos(free) / passedNanos;
        for (Loop loop : List.copyOf(loops)) {
            review(loop, free, loop.yields ? idleCores : Double.MAX_VALUE, passedNanos);
        }
        confineThreads(free.isEmpty() ? allowed : free);
        loops.forEach(loop -> loop.events.setOwnsCore(loop.core != null));
    }

    private void review(Loop loop, BitSet free, double idleCores, double passedNanos) throws IOException {
        String[] times;
        try {
            times = Files.readString(Path.of("/proc/self/task/" + loop.threadId + "/schedstat"))
                    .split(" ", 3);
        } catch (IOException _) {
            loops.remove(loop);
            release(loop);
            return;
        }
        long ranNanos = Long.parseLong(times[0]) - loop.events.lingeredNanos();
        double busy = (ranNanos - loop.ranNanos) / passedNanos;
        double waiting = (Long.parseLong(times[1]) - loop.waitedNanos) / passedNanos;
        loop.ranNanos = ranNanos;
        loop.waitedNanos = Long.parseLong(times[1]);
        if (busy < QUIET_SHARE || idleCores < IDLE_CORES_TO_KEEP || (loop.core != null && waiting > DISTURBED_SHARE)) {
            release(loop);
        } else if (loop.core == null && busy > BUSY_SHARE && idleCores > IDLE_CORES_TO_CLAIM) {
            claim(loop, free);
        }
    }

    /** Only from the middle of the range, since the first and last cores often serve interrupts and a share must stay free. */
    private void claim(Loop loop, BitSet free) throws IOException {
        int[] claimable =
                allowed.stream().skip(1).limit(allowed.cardinality() * 3L / 5).toArray();
        for (int i = 0; i < claimable.length && loop.core == null; i++) {
            loop.core = locks.claim(claimable[i]);
            free.clear(claimable[i]);
        }
    }

    private static void release(Loop loop) throws IOException {
        if (loop.core != null) {
            loop.core.release();
            loop.core = null;
        }
    }

    /** A new thread starts on its parent's cores, so all are looked at each time. */
    private void confineThreads(BitSet free) {
        Map<Integer, BitSet> wanted = new HashMap<>();
        Linux.threadIds().forEach(id -> wanted.put(id, free));
        for (Loop loop : loops) {
            if (loop.core != null) {
                BitSet own = new BitSet();
                own.set((int) loop.core.position());
                wanted.put(loop.threadId, own);
            }
        }
        wanted.entrySet()
                .removeIf(thread -> !thread.getValue().equals(applied.get(thread.getKey()))
                        && !linux.confine(thread.getKey(), thread.getValue()));
        applied = wanted;
    }

    /** The time that these cores have been idle since the last call. */
    private double idleNanos(BitSet cores) throws IOException {
        long ticks = 0;
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] fields = line.split(" ", 7);
                int core = Integer.parseInt(fields[0].substring("cpu".length()));
                long idle = Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
                if (allowed.get(core)) {
                    ticks += cores.get(core) ? idle - idleTicks[core] : 0;
                    idleTicks[core] = idle;
                }
            }
        }
        return (double) ticks * TICK_NANOS;
    }
}
