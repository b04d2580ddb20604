package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One sender's requests that have no result yet, and among them the refused ones that wait to be sent again. */
final class Flights {
    /** Beyond this the sender falls behind its schedule, which the latencies then show. */
    private static final int LIMIT = 1 << 20;

    private static final int PREALLOCATED = 1 << 15;
    private static final long FIRST_BACKOFF_NANOS = 2_000_000;
    private static final int BACKOFF_STEPS = 8;

    private final List<Flight> all = new ArrayList<>();
    private final ArrayDeque<Flight> free = new ArrayDeque<>();
    /** One queue for each length of backoff, so that each is in order of time. */
    private final List<ArrayDeque<Flight>> refused = new ArrayList<>();

    private int chores;

    Flights() {
        for (int i = 0; i < PREALLOCATED; i++) {
            grow();
        }
        for (int i = 0; i < BACKOFF_STEPS; i++) {
            refused.add(new ArrayDeque<>());
        }
    }

    int size() {
        return all.size() - free.size();
    }

    int chores() {
        return chores;
    }

    boolean full() {
        return size() >= LIMIT;
    }

    Flight begin(boolean chore) {
        if (free.isEmpty()) {
            grow();
        }
        Flight flight = free.removeLast();
        chores += chore ? 1 : 0;
        flight.chore = chore;
        flight.measured = false;
        flight.reusesMoney = false;
        flight.phase = null;
        flight.refusals = 0;
        return flight;
    }

    Flight get(int index) {
        return all.get(index);
    }

    void end(Flight flight) {
        chores -= flight.chore ? 1 : 0;
        free.addLast(flight);
    }

    /** Backs off from 2 ms, doubling up to 256 ms. */
    void retryLater(Flight flight, long nowNanos) {
        int step = Math.min(flight.refusals++, BACKOFF_STEPS - 1);
        flight.retryNanos = nowNanos + (FIRST_BACKOFF_NANOS << step);
        refused.get(step).addLast(flight);
    }

    /** The refused request that is due first. It stays queued until {@link #retried}. */
    @Nullable
    Flight nextRetry() {
        Flight next = null;
        for (int step = 0; step < BACKOFF_STEPS; step++) {
            Flight first = refused.get(step).peekFirst();
            if (first != null && (next == null || first.retryNanos < next.retryNanos)) {
                next = first;
            }
        }
        return next;
    }

    void retried(Flight flight) {
        refused.get(Math.min(flight.refusals, BACKOFF_STEPS) - 1).removeFirst();
    }

    private void grow() {
        all.add(new Flight(all.size()));
        free.addLast(all.getLast());
    }
}
