package kestrel.protocol.client;

import java.util.List;
import java.util.Optional;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.PhaseChange;
import org.jspecify.annotations.Nullable;

/**
 * An event for clients that comes from the transfer lane, and not from a shard: a {@link Notice}, such as a deposit or
 * a halt, or a {@link ReversedFill}.
 */
public sealed interface LaneEvent permits Notice, ReversedFill {
    /** The {@link #account} of an event that concerns all. */
    long EVERYONE = -1;

    /** When funds decided it, in microseconds since the Unix epoch. */
    long timeMicros();

    long account();

    void write(Encoder out);

    /** As clients are told of it, by a listing that has its pair. See {@link kestrel.protocol.operate.ListingRules#asTraded}. */
    default LaneEvent asTraded(Listing listing) {
        return this;
    }

    /** Each after its length, so that a client can pass over those of a later release. */
    static void writeAll(List<LaneEvent> events, Encoder out) {
        Encoder one = new Encoder();
        out.list(events, (event, to) -> {
            event.write(one.clear());
            to.blob(one);
        });
    }

    static List<LaneEvent> readAll(Decoder in) {
        Decoder one = Decoder.lenient();
        return in.list(each -> Optional.ofNullable(read(each.blob(one)))).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Null for one of a later release. */
    static @Nullable LaneEvent read(Decoder in) {
        int type = in.u8();
        return switch (type) {
            case Notice.PairChanged.TYPE -> Notice.PairChanged.read(in);
            case Notice.Transferred.TYPE ->
                new Notice.Transferred(in.varint(), in.varint(), in.count(), in.signed(), in.text());
            case Notice.PhaseChanged.TYPE, Notice.PhaseChanged.LISTING_TYPE ->
                new Notice.PhaseChanged(in.varint(), PhaseChange.read(in));
            case ReversedFill.TYPE -> ReversedFill.read(in);
            default -> null;
        };
    }
}
