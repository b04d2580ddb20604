package kestrel.protocol.payout;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.TransferId;
import kestrel.protocol.operate.RetireBatch.Digest;

/**
 * A withdrawal, with all that a venue which never saw it needs in order to book it.
 *
 * @param units positive
 * @param row its number in its batch, as {@link kestrel.protocol.funds.Call.Transfers} counts
 */
public record Payout(TransferId id, long account, long units, long row, Source source) {
    /**
     * What the payouts of one batch and asset share.
     *
     * @param asset whole, since a restored venue may have given its id to another
     * @param contents of the batch
     */
    public record Source(Asset asset, String reference, Digest contents, String keyId) {
        void write(Encoder out) {
            asset.write(out);
            out.text(reference).i64(contents.high()).i64(contents.low()).text(keyId);
        }

        static Source read(Decoder in) {
            return new Source(Asset.read(in), in.text(), new Digest(in.i64(), in.i64()), in.text());
        }
    }

    /** Writes as many as fit in about so many bytes, and returns how many that is. */
    public static int writeAll(Iterable<Payout> payouts, int mostBytes, Encoder out) {
        Encoder rows = new Encoder();
        Source last = null;
        int count = 0;
        for (Payout payout : payouts) {
            if (rows.size() >= mostBytes) {
                break;
            }
            rows.flag(!payout.source.equals(last));
            if (!payout.source.equals(last)) {
                payout.source.write(rows);
            }
            last = payout.source;
            payout.id.write(rows);
            rows.varint(payout.account).varint(payout.units).varint(payout.row);
            count++;
        }
        out.varint(count).raw(rows);
        return count;
    }

    public static void writeAll(Iterable<Payout> payouts, Encoder out) {
        var _ = writeAll(payouts, Integer.MAX_VALUE, out);
    }

    public static List<Payout> readAll(Decoder in) {
        List<Payout> payouts = new ArrayList<>();
        Source source = null;
        for (int left = in.count(); left > 0; left--) {
            source = in.flag() ? Source.read(in) : source;
            if (source == null) {
                throw new MalformedException("the first payout of a list has no source");
            }
            payouts.add(new Payout(TransferId.read(in), in.varint(), in.varint(), in.varint(), source));
        }
        return List.copyOf(payouts);
    }
}
