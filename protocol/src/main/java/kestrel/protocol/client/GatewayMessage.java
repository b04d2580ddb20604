package kestrel.protocol.client;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** A frame from a gateway, other than {@link Frames#FUNDS} and {@link Frames#REPORTS}. */
public sealed interface GatewayMessage {
    void write(Encoder out);

    /** Reads the rest of a frame whose first byte is {@code type}. */
    static GatewayMessage read(int type, Decoder in) {
        return switch (type) {
            case Closing.TYPE -> new Closing(in.code(Closure.values()), in.text());
            case Welcome.TYPE -> new Welcome(in.count(), in.varint(), in.flag() ? Listing.read(in) : null);
            case Status.TYPE -> new Status(in.count(), in.count(), ReportCursor.read(in));
            case Reattach.TYPE -> new Reattach(in.count());
            case Synced.TYPE -> new Synced(in.varint());
            default -> throw new MalformedException("unknown frame type " + type);
        };
    }

    /** The last frame of a connection. Its form is the same in every version. */
    record Closing(Closure closure, String detail) implements GatewayMessage {
        static final int TYPE = 2;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).code(closure).text(detail);
        }
    }

    /**
     * Accepts a logon, and comes again when the venue changes.
     *
     * @param impairment as in {@link Status}
     * @param listing null if the client already has this version's
     */
    record Welcome(
            int impairment, long venueVersion, @Nullable Listing listing) implements GatewayMessage {
        static final int TYPE = 3;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(impairment).varint(venueVersion).flag(listing != null);
            if (listing != null) {
                listing.write(out);
            }
        }
    }

    /**
     * Answers a ping or a subscription, and comes unasked with other frames once the impairment has changed.
     *
     * @param impairment zero if the gateway reaches every funds leader and shard; higher is worse
     * @param paceMillis the least time that the gateway asks a client to leave between pings
     * @param cursor every report up to here came before this frame; it has no shards without a subscription
     */
    record Status(int impairment, int paceMillis, ReportCursor cursor) implements GatewayMessage {
        static final int TYPE = 4;

        @Override
        public void write(Encoder out) {
            cursor.write(out.u8(TYPE).varint(impairment).varint(paceMillis));
        }
    }

    /** Messages to or from the partition may have been lost: attach again, and resend what has no answer. */
    record Reattach(int partition) implements GatewayMessage {
        static final int TYPE = 5;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(partition);
        }
    }

    record Synced(long id) implements GatewayMessage {
        static final int TYPE = 6;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(id);
        }
    }
}
