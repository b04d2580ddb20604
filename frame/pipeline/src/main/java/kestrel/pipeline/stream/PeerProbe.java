package kestrel.pipeline.stream;

import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.platform.SilenceDetector;
import kestrel.protocol.Encoder;

/**
 * Finds out within milliseconds that a process which serves streams has fallen silent. Quiet streams prove nothing, since their log
 * may have nothing new. So the process is asked for an echo, and only the wait for that counts. See journal/silent-replicas.md.
 */
public final class PeerProbe {
    /** No link is probed before it has been quiet for this long. */
    static final long LEAST_QUIET_NANOS = 2_000_000;

    /** A wrong suspicion costs only a round trip, so these are far below an election's. */
    private static final long LEAST_TIMEOUT_NANOS = 4_000_000;

    private static final long USUAL_TIMEOUT_NANOS = 12_000_000;

    /** Random traffic leaves such a gap once in fifty times, which bounds the echoes' share of the packets. */
    private static final int QUIET_GAPS = 4;

    private static final long SAME_PACKET_NANOS = 100_000;
    private static final int GAP_WEIGHT = 8;

    /** The first echoes may meet cold code, so the least of a few counts as the round trip. */
    private static final int CALIBRATING_ECHOES = 4;

    private static final long LONGEST_ROUND_TRIP_NANOS = 300_000_000;

    final Link link;
    private final Upstreams all;
    private final SilenceDetector detector = new SilenceDetector(LEAST_TIMEOUT_NANOS, USUAL_TIMEOUT_NANOS);
    private long meanGapNanos = StreamSpec.TIP_NANOS;
    private long leastRoundTripNanos = LONGEST_ROUND_TRIP_NANOS;
    private int echoesWanted;
    private int generation;
    private long dataAt;
    private long probeAt = Agent.IDLE;
    /** When the answer to a probe would arrive from a peer that took no time. */
    private long overdueAt = Agent.IDLE;

    private boolean isEchoUnderWay;
    private boolean owesAnswer;
    private boolean isSuspect;

    PeerProbe(Upstreams all, Link link) {
        this.all = all;
        this.link = link;
        dataAt = all.mesh().platform().nanos();
    }

    public boolean isConnected() {
        return link.isOpen();
    }

    /** Whether nothing has been heard from it since it was last probed. */
    public boolean owesAnswer() {
        return owesAnswer;
    }

    /** Until its next message. */
    public boolean isSuspect() {
        return isSuspect;
    }

    void onData(long nowNanos) {
        if (nowNanos - dataAt >= SAME_PACKET_NANOS) {
            meanGapNanos += (Math.min(nowNanos - dataAt, StreamSpec.TIP_NANOS) - meanGapNanos) / GAP_WEIGHT;
            dataAt = nowNanos;
        }
        onHeard(nowNanos);
    }

    /** Asks for an echo, unless the peer already owes an answer. Any stream's message serves as one. */
    public void probe(long nowNanos) {
        probeAt = Agent.IDLE;
        if (owesAnswer || !link.isOpen()) {
            return;
        }
        owesAnswer = true;
        overdueAt = nowNanos + leastRoundTripNanos;
        all.watchBy(overdueAt);
        if (!isEchoUnderWay) {
            isEchoUnderWay = true;
            link.call(MessageType.ECHO, new Encoder(0), answer -> onEcho(answer != null, nowNanos));
        }
    }

    /** Call it now and then. A far peer would otherwise be suspected at its first probe. */
    public void calibrate(long nowNanos) {
        if (generation != link.generation()) {
            generation = link.generation();
            leastRoundTripNanos = LONGEST_ROUND_TRIP_NANOS;
            echoesWanted = CALIBRATING_ECHOES;
        }
        if (echoesWanted > 0) {
            probe(nowNanos);
        }
    }

    /** Returns when it must be called again. */
    long watch(long nowNanos) {
        if (nowNanos >= probeAt) {
            probe(nowNanos);
        }
        if (nowNanos >= overdueAt) {
            overdueAt = Agent.IDLE;
            detector.expect(nowNanos);
        }
        if (!isSuspect && detector.isSuspect(nowNanos)) {
            isSuspect = true;kestrel.platform.T.e("suspect "+link.peer());
            all.sweepNow();
        }
        return Math.min(Math.min(probeAt, overdueAt), detector.nextLookNanos());
    }

    private void onEcho(boolean isAnswered, long askedAt) {
        long nowNanos = all.mesh().platform().nanos();
        isEchoUnderWay = false;
        if (isAnswered) {
            leastRoundTripNanos = Math.min(leastRoundTripNanos, nowNanos - askedAt);
            echoesWanted = Math.max(0, echoesWanted - 1);
        } else {
            detector.forget();
        }
        onHeard(nowNanos);
    }

    /** A link that has had little traffic is not probed for being quiet, and one that stays quiet is probed ever less. */
    private void onHeard(long nowNanos) {
        if (owesAnswer) {
            detector.onHeard(nowNanos);
            owesAnswer = false;
            isSuspect = false;
            overdueAt = Agent.IDLE;
        }
        long quietNanos = Math.max(Math.max(LEAST_QUIET_NANOS, QUIET_GAPS * meanGapNanos), (nowNanos - dataAt) / 2);
        probeAt = quietNanos < StreamSpec.TIP_NANOS ? nowNanos + quietNanos : Agent.IDLE;
        all.watchBy(probeAt);
    }
}
