package kestrel.state;

import java.util.Comparator;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A cancel-on-disconnect timer that the order log has fired for an absent partition. They sort by account.
 *
 * @param timer as the partition named it in {@link LeaderContext#guard}
 */
public record FiredTimer(long account, int timer) implements Comparable<FiredTimer> {
    private static final Comparator<FiredTimer> ORDER =
            Comparator.comparingLong(FiredTimer::account).thenComparingInt(FiredTimer::timer);

    public static FiredTimer read(Decoder in) {
        return new FiredTimer(in.varint(), in.count());
    }

    public void write(Encoder out) {
        out.varint(account).varint(timer);
    }

    @Override
    public int compareTo(FiredTimer other) {
        return ORDER.compare(this, other);
    }
}
