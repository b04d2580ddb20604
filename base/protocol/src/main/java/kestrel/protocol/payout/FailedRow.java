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
 * @param contents the high half of the digest of its batch's contents
 * @param row its number in its batch, as in a {@link Payout}
 */
public record FailedRow(Digest reference, long contents, long row, long account, Reason reason) {
    public boolean isRowOf(Payout payout) {
        return row == payout.row()
                && account == payout.account()
                && reference.equals(Digest.of(payout.source().reference()));
    }

    public static void writeAll(List<FailedRow> rows, Encoder out) {
        out.varint(rows.size());
        FailedRow last = null;
        for (FailedRow failed : rows) {
            boolean isNewBatch =
                    last == null || !failed.reference.equals(last.reference) || failed.contents != last.contents;
            out.flag(isNewBatch);
            if (isNewBatch) {
                out.i64(failed.reference.high()).i64(failed.reference.low()).i64(failed.contents);
            }
            last = failed;
            failed.reason.write(out.varint(failed.row).varint(failed.account));
        }
    }

    public static List<FailedRow> readAll(Decoder in) {
        List<FailedRow> rows = new ArrayList<>();
        Digest reference = null;
        long contents = 0;
        for (int left = in.count(); left > 0; left--) {
            if (in.flag()) {
                reference = new Digest(in.i64(), in.i64());
                contents = in.i64();
            }
            if (reference == null) {
                throw new MalformedException("the first failed row of a list has no reference");
            }
            rows.add(new FailedRow(reference, contents, in.varint(), in.varint(), Reason.read(in)));
        }
        return List.copyOf(rows);
    }
}
