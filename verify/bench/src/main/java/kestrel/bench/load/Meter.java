package kestrel.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.bench.GapMeter;
import kestrel.bench.Latency;
import kestrel.bench.Summary;
import kestrel.bench.api.ApiKind;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Times one sender's requests, from when each was due. Only those due after the warm-up count. */
final class Meter {
    private final Summary summary = new Summary();
    private final Latency sendLag = summary.latency("send_lag");
    private final GapMeter gaps;
    private final List<Latency> phases = new ArrayList<>();
    /** Empty unless several APIs share the traffic. */
    private final List<Latency> byApi;

    private long fromNanos = Long.MAX_VALUE;
    private long lastAnswerNanos;
    private long withdrawn;
    private long longestStallNanos;

    Meter(int pairs, List<ApiKind> apis) {
        gaps = new GapMeter(pairs);
        byApi = apis.size() == 1
                ? List.of()
                : apis.stream()
                        .map(api -> summary.latency("result_" + Words.of(api)))
                        .toList();
    }

    void measureFrom(long nanos) {
        fromNanos = nanos;
        lastAnswerNanos = nanos;
    }

    void beginPhase(String name) {
        Objects.checkIndex(phases.size(), Flight.MAX_PHASE);
        phases.add(summary.latency("result_" + name));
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

    /** Returns the request's {@link Flight}. */
    long sent(Request request, boolean reusesMoney, long intendedNanos, long nowNanos) {
        if (intendedNanos < fromNanos) {
            return 0;
        }
        summary.sent++;
        sendLag.record(nowNanos - intendedNanos);
        gaps.sent(request.pair, intendedNanos);
        long flags = (request.action == Action.CANCEL ? Flight.CANCELS : 0) | (reusesMoney ? Flight.REUSES_MONEY : 0);
        return Flight.of(intendedNanos, phases.size(), flags | Flight.MEASURED);
    }

    void accepted(long flight, long nowNanos) {
        if (isMeasured(flight)) {
            summary.accepted(Flight.is(flight, Flight.CANCELS), nowNanos - Flight.intendedNanos(flight));
            lastAnswerNanos = nowNanos;
        }
    }

    void refused(long flight, long nowNanos) {
        if (isMeasured(flight)) {
            summary.refused++;
            summary.timeline.refusal(Flight.intendedNanos(flight) - fromNanos);
            if (Flight.refusals(flight) == 0) {
                summary.latency("refusal").record(nowNanos - Flight.intendedNanos(flight));
            }
        }
    }

    void rejected(long flight, int pair, @Nullable Reason reason, long nowNanos) {
        if (isMeasured(flight)) {
            summary.count("rejected_" + (reason == null ? "unknown" : Words.of(reason)));
            summary.rejected();
            gaps.dropped(pair, nowNanos);
        }
    }

    /** A refused request is given up because its order has been cancelled. Its wait so far counts as its result's. */
    void withdrawn(long flight, int pair, long nowNanos) {
        if (isMeasured(flight)) {
            withdrawn++;
            waited(flight, nowNanos);
            gaps.dropped(pair, nowNanos);
        }
    }

    void result(long flight, int pair, int api, long nowNanos) {
        if (isMeasured(flight)) {
            waited(flight, nowNanos);
            if (!byApi.isEmpty()) {
                byApi.get(api).record(nowNanos - Flight.intendedNanos(flight));
            }
            gaps.result(pair, nowNanos);
        } else if (!Flight.is(flight, Flight.CHORE)) {
            gaps.untimedResult(pair, nowNanos);
        }
    }

    void traded(long flight) {
        summary.trades += isMeasured(flight) ? 1 : 0;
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

    private static boolean isMeasured(long flight) {
        return Flight.is(flight, Flight.MEASURED);
    }

    private void waited(long flight, long nowNanos) {
        long nanos = nowNanos - Flight.intendedNanos(flight);
        summary.result(Flight.is(flight, Flight.CANCELS), nanos);
        summary.timeline.result(Flight.intendedNanos(flight) - fromNanos, nanos);
        if (Flight.phase(flight) != 0) {
            phases.get(Flight.phase(flight) - 1).record(nanos);
        }
        if (Flight.is(flight, Flight.REUSES_MONEY)) {
            summary.latency("reuse").record(nanos);
        }
    }
}
