package kestrel.protocol.payout;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.operate.RetireBatch.Digest;

/**
 * What a partition tells the others after a restore: the batches that an undone history paid from, under rules that did not record
 * which other rows failed.
 *
 * @param isLast whether this page ends the partition's list
 */
public record Doubts(int partition, List<Digest> references, boolean isLast) {
    void write(Encoder out) {
        out.varint(partition)
                .list(references, (reference, to) -> to.i64(reference.high()).i64(reference.low()))
                .flag(isLast);
    }

    static Doubts read(Decoder in) {
        return new Doubts(in.count(), in.list(each -> new Digest(each.i64(), each.i64())), in.flag());
    }
}
