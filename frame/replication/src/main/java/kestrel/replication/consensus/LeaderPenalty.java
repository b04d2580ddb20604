package kestrel.replication.consensus;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What counts against a member where either of two could lead. The next leader has a backlog to clear, so a little more
 * speed shortens the trouble by much.
 *
 * @param cold whether its leading code has yet to be compiled
 * @param workNanos what its processor takes over a fixed piece of work, or zero if that is not known
 */
public record LeaderPenalty(boolean degraded, boolean cold, long workNanos) {
    public static final LeaderPenalty NONE = new LeaderPenalty(false, false, 0);
    private static final double SLOWER_TIMES = 1.15;

    public boolean isWorseThan(LeaderPenalty other) {
        if (degraded != other.degraded) {
            return degraded;
        }
        if (cold != other.cold) {
            return cold;
        }
        return other.workNanos > 0 && workNanos > SLOWER_TIMES * other.workNanos;
    }

    public Encoder write(Encoder out) {
        return out.flag(degraded).flag(cold).varint(workNanos);
    }

    public static LeaderPenalty read(Decoder in) {
        return new LeaderPenalty(in.flag(), in.flag(), in.varint());
    }
}
