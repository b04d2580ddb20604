package kestrel.apis;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Shares one thread's time among its connections. However much they have waiting, each of the thread's turns stays short, so its
 * sockets, timers and logons are served in between. A connection that has left work undone goes to the back of the busy ones, and
 * one that was idle does not wait for those. See journal/fair-turns.md. It belongs to its thread.
 */
public final class FairTurns {
    /** For each of the two queues, in one turn of the thread. */
    static final long QUEUE_NANOS = 500_000;

    /** Slices shrink as more connections wait, so that a round of all of them takes about this long. */
    static final long ROUND_NANOS = 50_000_000;

    static final long LONGEST_SLICE_NANOS = 500_000;

    /** A shorter slice would go mostly to its system calls. */
    static final long SHORTEST_SLICE_NANOS = 40_000;

    /** One connection's work. */
    @FunctionalInterface
    public interface Work {
        /** Works for about so long, and always makes some progress. Returns whether more could be done at once, and is then run again. */
        boolean runFor(long sliceNanos);
    }

    private final LongSupplier clock;
    private final ArrayDeque<Work> woken = new ArrayDeque<>();
    private final ArrayDeque<Work> busy = new ArrayDeque<>();

    public FairTurns(LongSupplier clock) {
        this.clock = clock;
    }

    /** Add it again only once it has returned false. */
    public void add(Work work) {
        woken.add(work);
    }

    /** Once in each turn of the thread. Nobody gets two slices in one call. */
    public void run() {
        int wereBusy = busy.size();
        long sliceNanos = Math.clamp(
                ROUND_NANOS / Math.max(1, woken.size() + wereBusy), SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
        run(woken, woken.size(), sliceNanos);
        run(busy, wereBusy, sliceNanos);
    }

    public boolean isWaiting() {
        return !woken.isEmpty() || !busy.isEmpty();
    }

    private void run(ArrayDeque<Work> queue, int most, long sliceNanos) {
        long untilNanos = most > 1 ? clock.getAsLong() + QUEUE_NANOS : 0;
        for (int done = 0; done < most && (done == 0 || clock.getAsLong() < untilNanos); done++) {
            Work work = queue.removeFirst();
            if (work.runFor(sliceNanos)) {
                busy.add(work);
            }
        }
    }
}
