package kestrel.replication.consensus;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * While a member is out, each commit lets the other two restart without it for a short time. An old disk beside a replaced machine has
 * the same files as those two, so only time tells them apart: a successor waits until the lease has surely ended.
 */
final class PairLease {
    private static final long LEASE_MICROS = 30_000_000;

    /** For sound clocks that differ, or run at different rates. */
    private static final long SLACK_MICROS = 1_500_000;

    private static final long WAIT_MICROS = LEASE_MICROS + 2 * SLACK_MICROS;

    /** A member's wall clock, and the venue's time at its last known commit and at its last entry. */
    record Times(long wallMicros, long commitMicros, long lastMicros) {
        static Times of(Group group, @Nullable ReplicatedLog log) {
            long wall = group.host.platform().wallMicros();
            return log == null
                    ? new Times(wall, 0, 0)
                    : new Times(wall, Stamp.micros(log.commitStamp()), Stamp.micros(log.lastStamp()));
        }

        Encoder write(Encoder out) {
            return out.i64(wallMicros).varint(commitMicros).varint(lastMicros);
        }

        static Times read(Decoder in) {
            return new Times(in.i64(), in.varint(), in.varint());
        }
    }

    private PairLease() {}

    /** By the later clock, so that one wrong clock can only end it early. */
    static boolean holds(Times one, Times other) {
        long age = Math.max(one.wallMicros, other.wallMicros) - Math.max(one.commitMicros, other.commitMicros);
        return age > -SLACK_MICROS && age < LEASE_MICROS;
    }

    /**
     * By the earlier clock, or else by the time for which the survivor has known of the successor. Every commit that the old machine
     * knows of is in the survivor's log.
     */
    static boolean hasEnded(Times successor, Times survivor, long knownForNanos) {
        return Math.min(successor.wallMicros, survivor.wallMicros) - survivor.lastMicros > WAIT_MICROS
                || knownForNanos / 1000 > WAIT_MICROS;
    }
}
