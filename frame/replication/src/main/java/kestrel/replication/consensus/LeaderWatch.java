package kestrel.replication.consensus;

import java.util.Arrays;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Agent;
import kestrel.platform.SilenceDetector;
import kestrel.protocol.Rulebook;

/**
 * A member's watch for a silent leader, with a {@link SilenceDetector} for each member that may lead. Suspicion only starts a
 * pre-vote. Leases, marking out and all else go by the whole failure timeout, which is never shortened.
 */
final class LeaderWatch {
    /** Of its own threshold. Two followers never hear the leader at quite the same moments. */
    private static final double SECONDING_SHARE = 2.0 / 3;

    private final long timeoutNanos;
    private final long leastNanos;
    private final SilenceDetector[] detectors = new SilenceDetector[ClusterSpec.MEMBERS];
    /** For each member, the term of its last append. */
    private final long[] terms = new long[ClusterSpec.MEMBERS];

    LeaderWatch(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        leastNanos = timeoutNanos;
        Arrays.setAll(detectors, _ -> new SilenceDetector(leastNanos, timeoutNanos));
    }

    /** How often an idle leader sends. */
    long heartbeatNanos() {
        return Math.min(timeoutNanos / 6, leastNanos / 3);
    }

    /** Any append, even of a term that is over, since that shows how long a leader which was given up on had been late. */
    void onAppend(int member, long term, long nowNanos) {
        SilenceDetector detector = detectors[member];
        if (term != terms[member]) {
            terms[member] = term;
            detector.forget();
            // The load follows the lead, and its code may be cold.
            detector.allowForNoise(nowNanos);
            return;
        }
        boolean wasSuspect = detector.isSuspect(nowNanos);
        detector.onHeard(nowNanos);
        if (wasSuspect) {
            // On a crowded host the next leader will be as late.
            long sharedNanos = Math.min(detector.thresholdNanos(nowNanos), 2 * timeoutNanos);
            Arrays.stream(detectors).forEach(each -> each.allowFor(sharedNanos, nowNanos));
        }
    }

    /** Follows {@link #onAppend} if the sender is the leader, which then owes another. */
    void expect(int member, Link link, long nowNanos) {
        if (!link.peerKnows(Rulebook.V0_7)) {
            // Such a release sends less often, and must load its state again if it is deposed.
            detectors[member].allowForNoise(nowNanos);
        }
        detectors[member].expect(nowNanos);
    }

    /** Call it in each turn. Returns when the next is due. */
    long step(long nowNanos) {
        long deadline = Agent.IDLE;
        for (SilenceDetector detector : detectors) {
            if (!detector.isSuspect(nowNanos)) {
                deadline = Math.min(deadline, detector.nextLookNanos());
            }
        }
        return deadline;
    }

    boolean suspects(int member, long nowNanos) {
        return detectors[member].isSuspect(nowNanos);
    }

    /** Whether it has been silent for long enough to agree with another follower that suspects it. */
    boolean seconds(int member, long nowNanos) {
        return detectors[member].isSilentFor(SECONDING_SHARE, nowNanos);
    }

    long thresholdNanos(int member, long nowNanos) {
        return detectors[member].thresholdNanos(nowNanos);
    }

    /** The failure timeout, or more while members have been later than that and still alive. */
    long patienceNanos(long nowNanos) {
        long nanos = timeoutNanos;
        for (SilenceDetector detector : detectors) {
            nanos = Math.max(nanos, detector.thresholdNanos(nowNanos));
        }
        return nanos;
    }
}
