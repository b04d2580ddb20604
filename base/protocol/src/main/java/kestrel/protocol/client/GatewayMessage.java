package kestrel.protocol.client;

import java.util.List;
import kestrel.protocol.Appendix;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Standing;
import org.jspecify.annotations.Nullable;

/** A frame from a gateway, other than {@link Frames#FUNDS} and {@link Frames#REPORTS}. */
public sealed interface GatewayMessage {
    void write(Encoder out);

    /** Reads the rest of a frame whose first byte is {@code type}. Null for one of a later release. */
    static @Nullable GatewayMessage read(int type, Decoder in) {
        return switch (type) {
            case Closing.TYPE -> new Closing(in.code(Closure.values()), in.text());
            case Welcome.TYPE ->
                new Welcome(
                        in.count(), in.varint(), in.flag() ? Listing.read(in).with(Standing.readAsClient(in)) : null);
            case Status.TYPE ->
                new Status(
                        in.count(),
                        in.count(),
                        ReportCursor.read(in).withStampsFrom(in).withLaneFrom(in));
            case Reattach.TYPE -> new Reattach(in.count());
            case Synced.TYPE -> new Synced(in.varint());
            case Gap.TYPE -> new Gap(in.count(), in.i64(), in.i64());
            case Missed.TYPE -> Missed.read(in);
            case Notices.TYPE -> new Notices(in.signed(), in.i32(), in.i64(), LaneEvent.readAll(in));
            case Dedicated.TYPE -> new Dedicated(in.count(), in.count(), in.varint(), in.varint());
            default -> null;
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
                // Last, where a client that does not know of it can leave it unread.
                listing.with(Standing.PLAIN).write(out);
                listing.standing().writeForClient(out);
            }
        }
    }

    /**
     * Comes before the first welcome from a gateway that is meant for one partition's accounts. It serves the others too, but must then
     * read more of every shard's log.
     *
     * @param partitions how many the venue has
     * @param firstAccount of the client's key, which may confine it to one partition
     */
    record Dedicated(int partition, int partitions, long firstAccount, long lastAccount) implements GatewayMessage {
        public static final int NONE = -1;

        static final int TYPE = 10;

        /** Where each partition can have two gateways, they are divided in the order of the cluster file. Otherwise {@link #NONE}. */
        public static int partitionOf(int gateway, int gateways, int partitions) {
            return partitions > 1 && gateways >= 2 * partitions ? gateway * partitions / gateways : NONE;
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(partition).varint(partitions).varint(firstAccount).varint(lastAccount);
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
        /** What each funds leader that is out of reach adds to the impairment. All else together adds less. */
        public static final int PARTITION_IMPAIRMENT = 2048;

        /** What a gateway adds once it is stopping, so that any other that reaches funds is better. */
        public static final int LEAVING_IMPAIRMENT = 1000;

        static final int TYPE = 4;

        @Override
        public void write(Encoder out) {
            cursor.write(out.u8(TYPE).varint(impairment).varint(paceMillis));
            cursor.writeStamps(out);
            cursor.writeLane(out);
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

    /**
     * The shard's log no longer holds what follows the cursor. The fills with a stamp above {@code afterStamp} and up to
     * {@code toStamp} come as {@link Missed}, and then a {@link Status} moves the cursor past them.
     */
    record Gap(int shard, long afterStamp, long toStamp) implements GatewayMessage {
        static final int TYPE = 7;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(shard).i64(afterStamp).i64(toStamp);
        }
    }

    /** The subscribed accounts' fills in one entry of a gap. It moves the cursor's stamp, and not its position. */
    record Missed(int shard, long stamp, List<MissedFill> fills) implements GatewayMessage {
        static final int TYPE = 8;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(shard).i64(stamp).list(fills, MissedFill::write);
            fills.forEach(fill -> out.varint(fill.lastQuote()));
            Appendix.write(fills, MissedFill::rebate, out);
        }

        private static Missed read(Decoder in) {
            int shard = in.count();
            long stamp = in.i64();
            // Gateways of 0.6.0 send nothing after the list.
            List<MissedFill> fills = in.list(MissedFill::read).stream()
                    .map(fill -> in.hasRemaining() ? fill.withLastQuote(in.varint()) : fill)
                    .toList();
            return new Missed(shard, stamp, Appendix.read(fills, MissedFill::withRebate, in));
        }
    }

    /**
     * The subscription's events in one entry of the transfer lane.
     *
     * @param position after the entry, or {@link ReportCursor#UNSET} if that came from the ledger and moves only the stamp
     */
    record Notices(long position, int chain, long stamp, List<LaneEvent> events) implements GatewayMessage {
        static final int TYPE = 9;

        @Override
        public void write(Encoder out) {
            LaneEvent.writeAll(events, out.u8(TYPE).signed(position).i32(chain).i64(stamp));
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
