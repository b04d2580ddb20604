package kestrel.replication;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;

/**
 * The order log's acknowledgement to the funds partitions: which of their batches it has committed. The shards are sure
 * to get those, whichever partition then fails.
 *
 * @param stamp at or after that of its entry for each of these batches
 * @param batchStamps by partition, of the last batch that it had ordered
 * @param awayMillis by partition, see {@link AbsentPartitionTimers#awayMillis}
 */
public record OrderReceipt(long stamp, List<Long> batchStamps, List<Long> awayMillis) {
    static final OrderReceipt NONE = new OrderReceipt(0, List.of(), List.of());

    public static OrderReceipt read(Decoder in) {
        return new OrderReceipt(in.i64(), in.list(Decoder::i64), in.list(Decoder::varint));
    }

    Encoder write(Encoder out) {
        return out.i64(stamp)
                .list(batchStamps, (last, to) -> to.i64(last))
                .list(awayMillis, (millis, to) -> to.varint(millis));
    }

    long awayMillisOf(int partition) {
        return partition < awayMillis.size() ? awayMillis.get(partition) : 0;
    }

    /** Whether the batch with this stamp, or a later one of its partition, had been ordered. */
    public boolean covers(long batchStamp) {
        return covers(batchStamps, batchStamp);
    }

    /** Whether a batch of that partition with at least this stamp had been ordered. */
    boolean hasOrdered(int partition, long stamp) {
        return partition < batchStamps.size() && batchStamps.get(partition) >= stamp;
    }

    static boolean covers(List<Long> batchStamps, long batchStamp) {
        int partition = Stamp.partition(batchStamp);
        return partition < batchStamps.size() && batchStamps.get(partition) >= batchStamp;
    }
}
