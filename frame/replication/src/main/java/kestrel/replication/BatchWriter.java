package kestrel.replication;

import java.util.Arrays;
import kestrel.log.Cursor;
import kestrel.protocol.Encoder;
import kestrel.protocol.SliceWriter;

/**
 * Builds the payload of a funds log entry:
 *
 * <pre>
 * epoch | bytes between the leader's commit and this entry
 * count, then (lane, length) for each slice | the slices
 * count, then (source, bytes advanced, chain) for each feedback source that moved, and (source, stamp, 0) for each {@link PartitionDependencies}
 * the machine's body
 * </pre>
 */
public final class BatchWriter {
    final Encoder body = new Encoder(4096);
    private final Encoder[] slices;
    private final Encoder cursors = new Encoder();
    private final Encoder whole = new Encoder();
    private int cursorCount;

    public BatchWriter(int lanes) {
        slices = new Encoder[lanes];
        Arrays.setAll(slices, _ -> new Encoder());
    }

    Encoder slice(int lane) {
        return slices[lane];
    }

    int lanes() {
        return slices.length;
    }

    int sliceBytes() {
        int bytes = 0;
        for (Encoder slice : slices) {
            bytes += slice.size();
        }
        return bytes;
    }

    void cursor(int source, long advance, int chain) {
        cursors.varint(source).varint(advance).i32(chain);
        cursorCount++;
    }

    /**
     * Makes this the partition's last batch for the lanes. Its place is kept as a cursor after those of the feedback, so that every
     * snapshot has it.
     */
    BatchWriter handOver(int lanes, int mergedPartitions, Cursor start) {
        for (int lane = 0; lane < lanes; lane++) {
            new SliceWriter(slices[lane]).handOver(mergedPartitions);
        }
        cursor(lanes, start.position(), start.chain());
        return this;
    }

    /** So that a tool can tell the log's history without replaying it. */
    public BatchWriter beginHistory(long number) {
        cursor(BatchReader.HISTORY_SOURCE, number, 0);
        return this;
    }

    /** Returns the payload, valid until the next call, and starts an empty batch. */
    public Encoder finish(long epoch, long uncommittedBytes) {
        writeHeader(epoch, uncommittedBytes, whole.clear());
        return moveTo(whole);
    }

    static void writeHeader(long epoch, long uncommittedBytes, Encoder payload) {
        payload.varint(epoch).varint(uncommittedBytes);
    }

    /** Writes all that follows the header, and starts an empty batch. */
    Encoder moveTo(Encoder payload) {
        int count = 0;
        for (Encoder slice : slices) {
            count += slice.isEmpty() ? 0 : 1;
        }
        payload.varint(count);
        for (int lane = 0; lane < slices.length; lane++) {
            if (!slices[lane].isEmpty()) {
                payload.varint(lane).varint(slices[lane].size());
            }
        }
        for (Encoder slice : slices) {
            if (!slice.isEmpty()) {
                payload.raw(slice);
                slice.clear();
            }
        }
        payload.varint(cursorCount).raw(cursors).raw(body);
        cursorCount = 0;
        cursors.clear();
        body.clear();
        return payload;
    }
}
