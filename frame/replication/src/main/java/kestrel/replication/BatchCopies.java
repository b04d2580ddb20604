package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;

/**
 * Encodes a partition's whole batch inside the order log's entry that orders it, so that a restore can rebuild a lost
 * partition's log from the order log. That is needed because other partitions act on a batch's results long before the
 * batch is archived. Slices that the entry already carries are referred to, and not repeated. See
 * journal/restore-without-a-partition.md.
 *
 * <pre>
 * where the batch starts | the cursor after it
 * for each slice that the entry has for a lane anyway: 1 | the bytes before it | its lane, offset and length in the entry
 * 0 | the remaining bytes
 * </pre>
 */
public final class BatchCopies {
    /** A partition's entry, as its own log has it. */
    public record Copy(long stamp, long start, Cursor end, Encoder payload) {
        public int partition() {
            return Stamp.partition(stamp);
        }
    }

    private BatchCopies() {}

    /** Those in an entry of the order log. */
    public static List<Copy> in(Decoder orderEntry) {
        BatchReader entry = new BatchReader()
                .read(
                        new Decoder().wrap(orderEntry.array(), orderEntry.offset(), orderEntry.remaining()),
                        new FeedbackCursors(List.of()));
        List<Long> stamps = OrderMachine.batchStamps(entry.body());
        Decoder in = stamps.isEmpty() ? new Decoder() : OrderMachine.copies(entry.body());
        List<Copy> copies = new ArrayList<>();
        for (long stamp : stamps) {
            Copy copy = new Copy(stamp, in.varint(), Cursor.read(in), new Encoder());
            while (in.flag()) {
                copy.payload.raw(in.blob(new Decoder()));
                Decoder slice = entry.slice(in.count());
                copy.payload.raw(slice.array(), slice.offset() + in.count(), in.count());
            }
            copy.payload.raw(in.blob(new Decoder()));
            copies.add(copy);
        }
        return copies;
    }

    /** Whether the order log passes a batch's slice on to its lane. */
    static boolean isPassedOn(Decoder slice) {
        return slice.hasRemaining() && !SliceReader.isMarker(slice);
    }

    /**
     * @param whole the batch's payload
     * @param batch its slices, of which each that {@link #isPassedOn} ends the same lane's in {@code entry}
     */
    static void write(Decoder whole, long start, Cursor end, BatchReader batch, BatchWriter entry, Encoder out) {
        end.write(out.varint(start));
        int from = whole.offset();
        for (int lane = 0; lane < entry.lanes(); lane++) {
            Decoder slice = batch.slice(lane);
            if (isPassedOn(slice)) {
                int before = slice.offset() - from;
                out.flag(true).varint(before).raw(whole.array(), from, before);
                out.varint(lane)
                        .varint(entry.slice(lane).size() - slice.remaining())
                        .varint(slice.remaining());
                from = slice.offset() + slice.remaining();
            }
        }
        int rest = whole.offset() + whole.remaining() - from;
        out.flag(false).varint(rest).raw(whole.array(), from, rest);
    }
}
