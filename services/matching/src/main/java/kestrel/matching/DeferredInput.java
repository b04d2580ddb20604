package kestrel.matching;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.SliceReader;

/** The slices that did not fit their own entries, oldest first. Funds bounds them, as it does any shard's backlog. */
final class DeferredInput {
    private final ArrayDeque<byte[]> slices = new ArrayDeque<>();
    /** Of the first slice. */
    private int recordsDone;

    boolean isEmpty() {
        return slices.isEmpty();
    }

    void add(byte[] slice) {
        slices.add(slice);
    }

    /** Points the reader at the first record that is not done, and returns how many come before it. */
    int open(SliceReader reader) {
        reader.wrap(Decoder.of(slices.element()));
        for (int i = 0; i < recordsDone; i++) {
            reader.next();
        }
        return recordsDone;
    }

    void stopAt(int record) {
        recordsDone = record;
    }

    void finishFirst() {
        slices.remove();
        recordsDone = 0;
    }

    /** In order, after so many more records. The first may have been cut short. */
    void forEachRequest(int skipped, Consumer<Request> action) {
        SliceReader reader = new SliceReader();
        int record = 0;
        for (byte[] slice : slices) {
            for (reader.wrap(Decoder.of(slice)); reader.hasNext(); record++) {
                if (reader.next() == LaneRecord.REQUEST && record >= recordsDone + skipped) {
                    action.accept(reader.request);
                }
            }
        }
    }

    void save(Encoder out) {
        out.varint(recordsDone)
                .list(
                        List.copyOf(slices),
                        (slice, to) -> to.varint(slice.length).raw(slice, 0, slice.length));
    }

    void load(Decoder in) {
        recordsDone = in.count();
        slices.addAll(in.list(Decoder::blob));
    }
}
