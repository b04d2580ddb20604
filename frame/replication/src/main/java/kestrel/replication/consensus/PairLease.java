package kestrel.replication.consensus;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The lease by which two members may restart and form a quorum while the third is marked out. Each commit renews it for
 * a short time.
 *
 * <p>It must expire because an old disk beside a replaced machine has the same files as that pair, and only time tells
 * the two cases apart. So a replacement waits until the lease has surely ended.
 */
public final class PairLease {
    private static final long LEASE_MICROS = 30_000_000;

    /** For sound clocks that differ, or run at different rates. */
    private static final long SLACK_MICROS = 1_500_000;

    private static final long WAIT_MICROS = LEASE_MICROS + 2 * SLACK_MICROS;

    /** The longest that a successor waits. */
    public static final Duration WAIT = Duration.ofNanos(WAIT_MICROS * 1000);

    /** How much a skew may change before it is written again. Two members that restart also choose between their clocks by it. */
    private static final long CHANGE_MICROS = 50_000;

    /** The same for growth, while stamps are ahead of the venue's time, when it grows all the while. That only shortens the lease. */
    private static final long GROWTH_MICROS = 5_000_000;

    /**
     * A member's wall clock and its {@link Group#skewMicros skew}, the venue's time at its last known commit and at its last entry, and
     * for how long it has {@link Group#quietMicros run without a new entry}.
     */
    record Times(long wallMicros, long skewMicros, long commitMicros, long lastMicros, long quietMicros) {
        static Times of(Group group, @Nullable ReplicatedLog log) {
            return new Times(
                    group.host.platform().wallMicros(),
                    group.skewMicros(),
                    log == null ? 0 : Stamp.micros(log.commitStamp()),
                    log == null ? 0 : Stamp.micros(log.lastStamp()),
                    group.quietMicros());
        }

        Encoder write(Encoder out) {
            return out.i64(wallMicros)
                    .signed(skewMicros)
                    .varint(commitMicros)
                    .varint(lastMicros)
                    .varint(quietMicros);
        }

        static Times read(Decoder in) {
            return new Times(in.i64(), in.signed(), in.varint(), in.varint(), in.varint());
        }

        /** A clock that was wrong may still be so, or may have been put right. */
        private LongStream agesOf(long micros) {
            return LongStream.of(wallMicros - skewMicros - micros, wallMicros - micros);
        }
    }

    private PairLease() {}

    /**
     * For a member that has just learned of a commit while another does not count. With sound clocks it writes nothing. The stamp
     * alone would make a commit's delay pass for a skew, and the venue's time alone would miss stamps that have run ahead.
     */
    static void onCommit(Group group, ReplicatedLog log, LongSupplier venueMicros) {
        // In this order, a pause between the two readings only shortens the lease.
        long wall = group.host.platform().wallMicros();
        long venue = venueMicros.getAsLong();
        long stamp = Stamp.micros(log.commitStamp());
        long skew = wall - Math.max(venue, stamp);
        long change = skew - group.skewMicros();
        if (stamp - venue > CHANGE_MICROS
                ? change < -SLACK_MICROS / 2 || change > GROWTH_MICROS
                : Math.abs(change) > CHANGE_MICROS) {
            group.keepSkew(skew);
        }
    }

    /** By both wall clocks and both monotonic ones, so that any which is sound ends it in time. */
    static boolean holds(Times one, Times other) {
        long commit = Math.max(one.commitMicros, other.commitMicros);
        return Stream.of(one, other)
                .allMatch(clock ->
                        isRecent(clock.quietMicros) && clock.agesOf(commit).anyMatch(PairLease::isRecent));
    }

    private static boolean isRecent(long age) {
        return age > -SLACK_MICROS && age < LEASE_MICROS;
    }

    /**
     * By both wall clocks and the survivor's monotonic one, or else by the time for which the survivor has known of the
     * successor. Every commit that the old machine knows of is in the survivor's log.
     */
    static boolean hasEnded(Times successor, Times survivor, long knownForNanos) {
        LongStream ages = Stream.of(successor, survivor).flatMapToLong(clock -> clock.agesOf(survivor.lastMicros));
        return (survivor.quietMicros > WAIT_MICROS && ages.allMatch(age -> age > WAIT_MICROS))
                || knownForNanos / 1000 > WAIT_MICROS;
    }
}
