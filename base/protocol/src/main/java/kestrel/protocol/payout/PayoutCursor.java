package kestrel.protocol.payout;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * How far a payout log has been read.
 *
 * @param number of the last record, or zero
 * @param hash of that record. Before the first, the hash that the first must have, or zero for any
 */
public record PayoutCursor(String place, long number, long hash) {
    public static final PayoutCursor NONE = new PayoutCursor("", 0, 0);

    public PayoutRecord next(PayoutRecord.Content content) {
        return PayoutRecord.of(number + 1, number == 0 ? 0 : hash, content);
    }

    public boolean isFollowedBy(PayoutRecord record) {
        return record.number() == number + 1
                && (number > 0 ? record.previousHash() == hash : hash == 0 || record.hash() == hash);
    }

    public PayoutCursor at(String address) {
        return new PayoutCursor(address, number, hash);
    }

    public PayoutCursor after(PayoutRecord record) {
        return new PayoutCursor(
                record.content() instanceof PayoutRecord.Moved(String to) ? to : place, record.number(), record.hash());
    }

    public void write(Encoder out) {
        out.text(place).varint(number).i64(hash);
    }

    public static PayoutCursor read(Decoder in) {
        return new PayoutCursor(in.text(), in.varint(), in.i64());
    }
}
