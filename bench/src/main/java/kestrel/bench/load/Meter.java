package kestrel.bench.load;

import kestrel.bench.GapMeter;
import kestrel.bench.Latency;
import kestrel.bench.Summary;
import org.jspecify.annotations.Nullable;

/** Times one sender's requests, from when each was due. Only those due after the warm-up count. */
final class Meter {
    private final Summary summary = new Summary();
    private final Latency sendLag = summary.latency("send_lag");
    private final GapMeter gaps;
    private long fromNanos = Long.MAX_VALUE;
    private long lastAnswerNanos;
    private long withdrawn;
    private long longestStallNanos;
    private @Nullable Latency phase;

    Meter(int pairs) {
        gaps = new GapMeter(pairs);
    }

    void measureFrom(long nanos) {
        fromNanos = nanos;
        lastAnswerNanos = nanos;
    }

    void beginPhase(String name) {
        phase = summary.latency("result_" + name);
    }

    /** A sender that runs later than it meant to was held up on its own side, whatever the cluster did. */
    void woke(long plannedNanos, long nowNanos) {
        if (plannedNanos >= fromNanos && plannedNanos < nowNanos) {
            longestStallNanos = Math.max(longestStallNanos, nowNanos - plannedNanos);
        }
    }

    long longestStallNanos() {
        return longestStallNanos;
    }

    void sent(Flight flight, long nowNanos) {
        flight.measured = flight.intendedNanos >= fromNanos;
        if (flight.measured) {
            flight.phase = phase;
            summary.sent++;
            sendLag.record(nowNanos - flight.intendedNanos);
            gaps.sent(flight.request.pair, flight.intendedNanos);
        }
    }

    void accepted(Flight flight, long nowNanos) {
        if (flight.measured) {
            summary.accepted(flight.request.action, nowNanos - flight.intendedNanos);
            lastAnswerNanos = nowNanos;
        }
    }

    void refused(Flight flight) {
        summary.refused += flight.measured ? 1 : 0;
    }

    void rejected(Flight flight, long nowNanos) {
        if (flight.measured) {
            summary.rejected();
            gaps.dropped(flight.request.pair, nowNanos);
        }
    }

    /** A refused request is given up because its order has been cancelled. Its wait so far counts as its result's. */
    void withdrawn(Flight flight, long nowNanos) {
        if (flight.measured) {
            withdrawn++;
            waited(flight, nowNanos);
            gaps.dropped(flight.request.pair, nowNanos);
        }
    }

    void result(Flight flight, long nowNanos) {
        if (flight.measured) {
            waited(flight, nowNanos);
            gaps.result(flight.request.pair, nowNanos);
        }
    }

    void traded() {
        summary.trades++;
    }

    void read(String kind, long intendedNanos, long nowNanos) {
        if (intendedNanos >= fromNanos) {
            summary.latency(kind).record(nowNanos - intendedNanos);
        }
    }

    long takeRecentGapNanos() {
        return gaps.takeRecentNanos();
    }

    long refusals() {
        return summary.refused;
    }

    long withdrawn() {
        return withdrawn;
    }

    Summary finish(long stoppedNanos, long nowNanos) {
        summary.longestGapNanos = gaps.longestNanos(nowNanos);
        summary.elapsedNanos = Math.max(0, Math.max(stoppedNanos, lastAnswerNanos) - fromNanos);
        return summary;
    }

    private void waited(Flight flight, long nowNanos) {
        long nanos = nowNanos - flight.intendedNanos;
        summary.result(flight.request.action, nanos);
        if (flight.phase != null) {
            flight.phase.record(nanos);
        }
        if (flight.reusesMoney) {
            summary.latency("reuse").record(nanos);
        }
    }
}
