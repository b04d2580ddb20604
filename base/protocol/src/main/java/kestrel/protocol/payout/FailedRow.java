package kestrel.protocol.payout;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Reason;
import kestrel.protocol.operate.RetireBatch.Digest;

/**
 * A deposit or withdrawal that moved nothing. Its sender is told to try again under another reference, so it must fail in every
 * later history too.
 *
 * @param row its number in its batch, as in a {@link Payout}
 */
public record FailedRow(Digest reference, long row, long account, Reason reason) {
    public boolean isRowOf(Payout payout) {
        return row == payout.row()
                && account == payout.account()
                && reference.equals(Digest.of(payout.source().reference()));
    }

    public static void writeAll(List<FailedRow> rows, Encoder out) {
        out.varint(rows.size());
        Digest last = null;
        for (FailedRow failed : rows) {
            out.flag(!failed.reference.equals(last));
            if (!failed.reference.equals(last)) {
                out.i64(failed.reference.high()).i64(failed.reference.low());
            }
            last = failed.reference;
            failed.reason.write(out.varint(failed.row).varint(failed.account));
        }
    }

    public static List<FailedRow> readAll(Decoder in) {
        List<FailedRow> rows = new ArrayList<>();
        Digest reference = null;
        for (int left = in.count(); left > 0; left--) {
            reference = in.flag() ? new Digest(in.i64(), in.i64()) : reference;
            if (reference == null) {
                throw new MalformedException("the first failed row of a list has no reference");
            }
            rows.add(new FailedRow(reference, in.varint(), in.varint(), Reason.read(in)));
        }
        return List.copyOf(rows);
    }
}
