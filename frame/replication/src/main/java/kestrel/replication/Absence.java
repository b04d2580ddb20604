package kestrel.replication;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.operate.Stopgap;
import kestrel.state.FiredTimer;
import org.jspecify.annotations.Nullable;

/**
 * What the order log has done for a partition that was away, and that partition has yet to answer. It follows each
 * {@link OrderReceipt}.
 *
 * @param millis how long the absence lasted, or zero once that has been answered
 * @param fired the first of the timers that the order log has fired. Null under the rules of 0.7, whose partitions fire every timer
 *     of up to that length
 * @param stopgaps the first that the partition has yet to hear of, which it gets even if it has not been away
 */
record Absence(long millis, @Nullable List<FiredTimer> fired, List<Stopgap> stopgaps) {
    static final Absence NONE = new Absence(0, List.of(), List.of());

    /** Partition 0 logs the whole venue for each. */
    private static final int STOPGAPS_PER_RECEIPT = 16;

    /** The receipt has the length. */
    static Absence read(long millis, Decoder in) {
        if (!in.hasRemaining()) {
            return millis == 0 ? NONE : new Absence(millis, null, List.of());
        }
        return new Absence(millis, in.flag() ? in.list(FiredTimer::read) : null, in.list(Stopgap::read));
    }

    Absence with(List<Stopgap> unheard) {
        return unheard.isEmpty()
                ? this
                : new Absence(
                        millis,
                        fired,
                        unheard.stream().limit(STOPGAPS_PER_RECEIPT).toList());
    }

    boolean mayOmitStopgaps() {
        return stopgaps.size() == STOPGAPS_PER_RECEIPT;
    }

    /** Writes nothing that a partition of 0.7.0 would have to read. */
    void write(Encoder out) {
        if (equals(NONE) || (fired == null && stopgaps.isEmpty())) {
            return;
        }
        out.flag(fired != null);
        if (fired != null) {
            out.list(fired, FiredTimer::write);
        }
        out.list(stopgaps, Stopgap::write);
    }
}
