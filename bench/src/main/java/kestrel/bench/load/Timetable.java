package kestrel.bench.load;

import java.util.ArrayDeque;

/** Turns the traffic's times into the clock's, at a pace that may change. A change leaves overdue messages as late as they were. */
final class Timetable {
    private record Stretch(long fromNanos, long trafficFromNanos, double pace) {}

    private final ArrayDeque<Stretch> coming = new ArrayDeque<>();
    private Stretch current;
    private Stretch last;

    Timetable(long startNanos) {
        current = new Stretch(startNanos, 0, 1);
        last = current;
    }

    /** From then on, messages come at this multiple of the usual rate. */
    void changePace(long nanos, double pace) {
        long fromNanos = Math.max(nanos, last.fromNanos);
        last = new Stretch(fromNanos, last.trafficFromNanos + (long) ((fromNanos - last.fromNanos) * last.pace), pace);
        coming.add(last);
    }

    /** The traffic's times never go back. */
    long nanosOf(long trafficNanos) {
        while (!coming.isEmpty() && coming.getFirst().trafficFromNanos <= trafficNanos) {
            current = coming.removeFirst();
        }
        return current.fromNanos + (long) ((trafficNanos - current.trafficFromNanos) / current.pace);
    }
}
