package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Where a list of fills or closed orders goes on, towards older ones.
 *
 * @param skipped how many of those with this stamp have been given
 */
public record FillsMark(long stamp, int skipped) {
    public static final FillsMark NEWEST = new FillsMark(Long.MAX_VALUE, 0);

    static FillsMark read(Decoder in) {
        return new FillsMark(in.varint(), in.count());
    }

    void write(Encoder out) {
        out.varint(stamp).varint(skipped);
    }
}
