package kestrel.pipeline.stream;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;

/**
 * What a consumer wants of a log.
 *
 * @param lane the slice of each entry to send, or one of the constants here
 * @param paceNanos the least time between two sends of entries; zero sends each at once
 * @param progressNanos the same for a send that only moves the cursor or the watermark
 * @param partitions a bit for each funds partition whose accounts matter. A shard cuts other partitions' entries down
 *     to their {@link Digests}
 * @param knownPartitions how many the consumer knows of. A shard that knows of more or fewer would cut the wrong accounts, so
 *     it cuts nothing
 */
public record StreamSpec(
        String service, int lane, long paceNanos, long progressNanos, long partitions, int knownPartitions) {
    public static final long ALL_PARTITIONS = -1;
    public static final int WHOLE = -1;
    /** Of a shard's log, only the trades, and only the entries that have any. */
    public static final int TRADES = -2;
    /** As {@link #WHOLE}, and what the log has trimmed is read from its archive. */
    public static final int WHOLE_WITH_ARCHIVE = -3;
    /** Every replica says this often where its log ends, so that a consumer notices when the one it uses falls behind. */
    public static final long TIP_NANOS = 20_000_000;
    /** A replica or consumer that is further behind, in the log's own time, is catching up. No failover leaves such a backlog. */
    static final long FAR_BEHIND_NANOS = 200_000_000;

    public StreamSpec {
        progressNanos = Math.min(Math.max(progressNanos, paceNanos), TIP_NANOS);
    }

    public StreamSpec(String service, int lane, long paceNanos, long progressNanos) {
        this(service, lane, paceNanos, progressNanos, ALL_PARTITIONS, 0);
    }

    /** Every entry at once, and progress at leisure. */
    public static StreamSpec prompt(String service) {
        return new StreamSpec(service, WHOLE, 0, TIP_NANOS);
    }

    public StreamSpec only(long wantedPartitions, int ofKnown) {
        return new StreamSpec(service, lane, paceNanos, progressNanos, wantedPartitions, ofKnown);
    }

    StreamSpec slowedTo(long leastPaceNanos) {
        return new StreamSpec(
                service, lane, Math.max(paceNanos, leastPaceNanos), progressNanos, partitions, knownPartitions);
    }

    /** How much may be on its way. A learner may be at another site, and this carries 60 MB/s over a round trip of 60 ms. */
    int windowBytes() {
        return lane == WHOLE_WITH_ARCHIVE ? 8 << 20 : 512 << 10;
    }

    public boolean wantsAllOf(long stamp) {
        return (partitions >>> Stamp.partition(stamp) & 1) != 0;
    }

    void write(Encoder out) {
        out.text(service)
                .signed(lane)
                .varint(paceNanos)
                .varint(progressNanos)
                .signed(partitions)
                .varint(knownPartitions);
    }

    static StreamSpec read(Decoder in) {
        return new StreamSpec(in.text(), (int) in.signed(), in.varint(), in.varint(), in.signed(), in.count());
    }
}
