package kestrel.protocol.market;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What an uncross would do with a book as it is.
 *
 * @param price in ticks
 * @param volume the lots that would trade
 * @param imbalance the lots bid at that price or higher, less those offered at it or lower
 */
public record Indication(long price, long volume, long imbalance) {
    /** Of a book in which nothing crosses. */
    public static final Indication NONE = new Indication(0, 0, 0);

    void write(Encoder out) {
        out.varint(price).varint(volume).signed(imbalance);
    }

    static Indication read(Decoder in) {
        return new Indication(in.varint(), in.varint(), in.signed());
    }
}
