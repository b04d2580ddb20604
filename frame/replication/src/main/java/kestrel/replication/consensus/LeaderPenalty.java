package kestrel.replication.consensus;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Breaks the tie between two members that could both lead, by what would make each slow, in order of weight. A new
 * leader has a backlog to clear, so a little more speed shortens a failover by much.
 *
 * @param cold whether its leading code has yet to be compiled
 * @param stallNanos how long its machine stands still in a bad second, or {@link #UNKNOWN}
 * @param workNanos what its processor takes over a fixed piece of work, or zero if that is not known
 */
public record LeaderPenalty(boolean degraded, boolean cold, long stallNanos, long workNanos) {
    public static final LeaderPenalty NONE = new LeaderPenalty(false, false, 0, 0);

    /** Release 0.6.0 neither tells its stalls nor weighs another's, and both sides of a tie must judge alike. */
    private static final long UNKNOWN = -1;

    /** Twice the share of requests that a p99 leaves out. */
    private static final long STALL_MARGIN_NANOS = 20_000_000;

    private static final double SLOWER_TIMES = 1.15;

    public boolean isWorseThan(LeaderPenalty other) {
        if (degraded != other.degraded) {
            return degraded;
        }
        if (cold != other.cold) {
            return cold;
        }
        if (stallsMoreThan(other, STALL_MARGIN_NANOS) || other.stallsMoreThan(this, STALL_MARGIN_NANOS)) {
            return stallsMoreThan(other, STALL_MARGIN_NANOS);
        }
        return other.workNanos > 0 && workNanos > SLOWER_TIMES * other.workNanos;
    }

    public boolean stallsMoreThan(LeaderPenalty other, long marginNanos) {
        return other.stallNanos != UNKNOWN && stallNanos > 2 * other.stallNanos + marginNanos;
    }

    /** The fields that release 0.6.0 reads in the middle of a message. {@link #writeRest} must end that message. */
    public Encoder write(Encoder out) {
        return out.flag(degraded).flag(cold).varint(workNanos);
    }

    public void writeRest(Encoder out) {
        out.varint(stallNanos);
    }

    public static LeaderPenalty read(Decoder in) {
        return new LeaderPenalty(in.flag(), in.flag(), UNKNOWN, in.varint());
    }

    /** With what {@link #writeRest} wrote, if the sender knew of that. */
    public LeaderPenalty readRest(Decoder in) {
        return in.hasRemaining() ? new LeaderPenalty(degraded, cold, in.varint(), workNanos) : this;
    }
}
