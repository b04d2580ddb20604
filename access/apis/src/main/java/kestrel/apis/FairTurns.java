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

    /** In one turn of the thread. It is most of a saturated one, since all of a client's traffic waits for its logon. */
    static final long LOGON_NANOS = 2_000_000;

    /** One connection's work. */
    @FunctionalInterface
    public interface Work {
        /** Works for about so long, and always makes some progress. Returns whether more could be done at once, and is then run again. */
        boolean runFor(long sliceNanos);
    }

    private final LongSupplier clock;
    private final ArrayDeque<Work> logons = new ArrayDeque<>();
    private final ArrayDeque<Work> woken = new ArrayDeque<>();
    private final ArrayDeque<Work> busy = new ArrayDeque<>();

    public FairTurns(LongSupplier clock) {
        this.clock = clock;
    }

    /** Add it again only once it has returned false. */
    public void add(Work work) {
        woken.add(work);
    }

    /** Logons are done one after another. With equal shares, a crowd's would all be late together. */
    public void addLogon(Work work) {
        logons.add(work);
    }

    /** Once in each turn of the thread. Nobody gets two slices in one call. */
    public void run() {
        if (!logons.isEmpty()) {
            runLogons();
        }
        int wereBusy = busy.size();
        long sliceNanos = Math.clamp(
                ROUND_NANOS / Math.max(1, woken.size() + wereBusy), SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
        run(woken, woken.size(), sliceNanos);
        run(busy, wereBusy, sliceNanos);
    }

    public boolean isWaiting() {
        return !logons.isEmpty() || !woken.isEmpty() || !busy.isEmpty();
    }

    private void runLogons() {
        long untilNanos = clock.getAsLong() + LOGON_NANOS;
        for (long left = LOGON_NANOS; left > 0 && !logons.isEmpty(); left = untilNanos - clock.getAsLong()) {
            if (logons.getFirst().runFor(left)) {
                return;
            }
            logons.removeFirst();
        }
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
