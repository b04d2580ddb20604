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
    // The first byte of each payout in a list. Release 0.7.0 reads the last as the one before.
    private static final int SAME_SOURCE = 0;
    private static final int NEW_SOURCE = 1;
    private static final int NEW_BOOKED_SOURCE = 2;

    /**
     * What the payouts of one batch and asset share.
     *
     * @param asset whole, since a restored venue may have given its id to another
     * @param contents of the batch
     * @param isOnlyBooked whether an operator booked them by hand, so that nobody may pay them
     */
    public record Source(Asset asset, String reference, Digest contents, String keyId, boolean isOnlyBooked) {
        public Source(Asset asset, String reference, Digest contents, String keyId) {
            this(asset, reference, contents, keyId, false);
        }

        void write(Encoder out) {
            asset.write(out.u8(isOnlyBooked ? NEW_BOOKED_SOURCE : NEW_SOURCE));
            out.text(reference).i64(contents.high()).i64(contents.low()).text(keyId);
        }

        static Source read(int kind, Decoder in) {
            return new Source(
                    Asset.read(in), in.text(), new Digest(in.i64(), in.i64()), in.text(), kind == NEW_BOOKED_SOURCE);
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
            if (payout.source.equals(last)) {
                rows.u8(SAME_SOURCE);
            } else {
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
            int kind = in.u8();
            source = kind == SAME_SOURCE ? source : Source.read(kind, in);
            if (source == null) {
                throw new MalformedException("the first payout of a list has no source");
            }
            payouts.add(new Payout(TransferId.read(in), in.varint(), in.varint(), in.varint(), source));
        }
        return List.copyOf(payouts);
    }
}
