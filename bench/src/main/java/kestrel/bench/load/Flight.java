package kestrel.bench.load;

import kestrel.bench.Latency;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** A request from its first sending until its first matching event. {@link Flights} reuses it afterwards. */
final class Flight {
    final int index;
    final Request request = new Request();
    long intendedNanos;
    /** Whether it prepares or clears up, outside the traffic's schedule. */
    boolean chore;

    boolean measured;
    boolean reusesMoney;
    /** Where the result's wait is also counted, for the part of the run that the request belongs to. */
    @Nullable
    Latency phase;

    int refusals;
    long retryNanos;

    Flight(int index) {
        this.index = index;
    }
}
