package kestrel.replication.consensus;

import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * While a member is out, each commit lets the other two restart without it for a short time. An old disk beside a replaced machine has
 * the same files as those two, so only time tells them apart: a successor waits until the lease has surely ended.
 */
public final class PairLease {
    private static final long LEASE_MICROS = 30_000_000;

    /** For sound clocks that differ, or run at different rates. */
    private static final long SLACK_MICROS = 1_500_000;

    private static final long WAIT_MICROS = LEASE_MICROS + 2 * SLACK_MICROS;

    /** The longest that a successor waits. */
    public static final Duration WAIT = Duration.ofNanos(WAIT_MICROS * 1000);

    /** What a commit's own delay may add to a skew before that is written again. It only shortens the lease. */
    private static final long DELAY_MICROS = 5_000_000;

    /** A member's wall clock and its {@link Group#skewMicros skew}, and the venue's time at its last known commit and at its last entry. */
    record Times(long wallMicros, long skewMicros, long commitMicros, long lastMicros) {
        static Times of(Group group, @Nullable ReplicatedLog log) {
            long wall = group.host.platform().wallMicros();
            return log == null
                    ? new Times(wall, group.skewMicros(), 0, 0)
                    : new Times(
                            wall, group.skewMicros(), Stamp.micros(log.commitStamp()), Stamp.micros(log.lastStamp()));
        }

        Encoder write(Encoder out) {
            return out.i64(wallMicros).signed(skewMicros).varint(commitMicros).varint(lastMicros);
        }

        static Times read(Decoder in) {
            return new Times(in.i64(), in.signed(), in.varint(), in.varint());
        }

        /** A clock that was wrong may still be so, or may have been put right. */
        private LongStream agesOf(long micros) {
            return LongStream.of(wallMicros - skewMicros - micros, wallMicros - micros);
        }
    }

    private PairLease() {}

    /** For a member that has just learned of a commit while another does not count. With sound clocks it writes nothing. */
    static void onCommit(Group group, ReplicatedLog log) {
        long skew = group.host.platform().wallMicros() - Stamp.micros(log.commitStamp());
        if (skew < group.skewMicros() - SLACK_MICROS / 2 || skew > group.skewMicros() + DELAY_MICROS) {
            group.keepSkew(skew);
        }
    }

    /** By both clocks, so that one which jumps can only end it early. */
    static boolean holds(Times one, Times other) {
        long commit = Math.max(one.commitMicros, other.commitMicros);
        return Stream.of(one, other)
                .allMatch(clock -> clock.agesOf(commit).anyMatch(age -> age > -SLACK_MICROS && age < LEASE_MICROS));
    }

    /**
     * By both clocks, or else by the time for which the survivor has known of the successor. Every commit that the old machine
     * knows of is in the survivor's log.
     */
    static boolean hasEnded(Times successor, Times survivor, long knownForNanos) {
        return Stream.of(successor, survivor)
                        .flatMapToLong(clock -> clock.agesOf(survivor.lastMicros))
                        .allMatch(age -> age > WAIT_MICROS)
                || knownForNanos / 1000 > WAIT_MICROS;
    }
}
