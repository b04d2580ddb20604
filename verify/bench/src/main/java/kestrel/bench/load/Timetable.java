package kestrel.bench.load;

import java.util.ArrayDeque;

/**
 * Maps the times in generated traffic to the clock, at a pace that can change for a ramp-up or an overload. A change
 * leaves overdue messages as late as they were, so that no delay is hidden.
 */
public final class Timetable {
    private static final int RAMP_STEPS = 10;

    private record Stretch(long fromNanos, long trafficFromNanos, double pace) {}

    private final ArrayDeque<Stretch> coming = new ArrayDeque<>();
    private Stretch current;
    private Stretch last;

    public Timetable(long startNanos) {
        current = new Stretch(startNanos, 0, 1);
        last = current;
    }

    /** Raises the rate in steps during the first half of a warm-up, so that cold code builds up no backlog. */
    public void rampUp(long warmUpNanos) {
        long startNanos = current.fromNanos;
        for (int step = 0; step < RAMP_STEPS; step++) {
            changePace(startNanos + warmUpNanos / 2 * step / RAMP_STEPS, (step + 1.0) / RAMP_STEPS);
        }
    }

    /** From then on, messages come at this multiple of the usual rate. */
    void changePace(long nanos, double pace) {
        long fromNanos = Math.max(nanos, last.fromNanos);
        last = new Stretch(fromNanos, last.trafficFromNanos + (long) ((fromNanos - last.fromNanos) * last.pace), pace);
        coming.add(last);
    }

    /** Goes on at the usual rate from this message, however overdue it is. */
    void resume(long trafficNanos, long nanos) {
        coming.clear();
        current = new Stretch(nanos, trafficNanos, 1);
        last = current;
    }

    /** The traffic's times never go back. */
    public long nanosOf(long trafficNanos) {
        while (!coming.isEmpty() && coming.getFirst().trafficFromNanos <= trafficNanos) {
            current = coming.removeFirst();
        }
        return current.fromNanos + (long) ((trafficNanos - current.trafficFromNanos) / current.pace);
    }
}
