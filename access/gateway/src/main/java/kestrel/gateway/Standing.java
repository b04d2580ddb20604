package kestrel.gateway;

import java.util.BitSet;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a gateway tells the others of itself.
 *
 * @param reached the logs that it reaches, or none if it is not fit to take clients. See {@link LogReachability}
 * @param servingNanos since it opened, or was last out of touch with funds
 * @param connections that are in use, its APIs' sessions included
 */
record Standing(BitSet reached, long servingNanos, long connections) {
    /**
     * By then its {@link Tail} reaches back to where a saturated gateway's clients are. Those that come sooner make it read everybody's
     * entries from the shards again, while its code is still cold.
     */
    static final long SETTLED_NANOS = 5_000_000_000L;

    static Standing unfit() {
        return new Standing(new BitSet(), 0, 0);
    }

    /** Release 0.7.0 names only the logs, and so passes for one with no room. */
    static Standing read(Decoder in) {
        BitSet reached = new BitSet();
        in.list(Decoder::count).forEach(reached::set);
        return in.hasRemaining()
                ? new Standing(reached, in.varint(), in.varint())
                : new Standing(reached, 0, Integer.MAX_VALUE);
    }

    Encoder write(Encoder out) {
        out.list(reached.stream().boxed().toList(), (log, to) -> to.varint(log));
        return out.varint(servingNanos).varint(connections);
    }

    /** Whether it could serve the other's clients as well, and has clearly fewer. */
    boolean hasRoomBeside(Standing other) {
        return !reached.isEmpty()
                && servingNanos >= SETTLED_NANOS
                && other.reached.stream().allMatch(reached::get)
                && 4 * connections < 3 * other.connections;
    }
}
