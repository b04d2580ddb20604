package kestrel.replication;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.FiredTimer;
import org.jspecify.annotations.Nullable;

/**
 * What the order log has done for a partition that was away, and that partition has yet to answer. It follows each
 * {@link OrderReceipt}.
 *
 * @param millis how long the absence lasted, or zero once that has been answered
 * @param fired the first of the timers that the order log has fired. Null under the rules of 0.7, whose partitions fire every timer
 *     of up to that length
 */
record Absence(long millis, @Nullable List<FiredTimer> fired) {
    static final Absence NONE = new Absence(0, List.of());

    /** The receipt has the length. */
    static Absence read(long millis, Decoder in) {
        return in.hasRemaining()
                ? new Absence(millis, in.list(FiredTimer::read))
                : millis == 0 ? NONE : new Absence(millis, null);
    }

    void write(Encoder out) {
        if (fired != null && !equals(NONE)) {
            out.list(fired, FiredTimer::write);
        }
    }
}
