package kestrel.protocol.funds;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import kestrel.protocol.Key;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.RetireBatch.Digest;

/**
 * A chained SHA-256 digest over the rows of a batch of transfers, by which funds checks that a batch which is sent
 * again has the same rows. It takes them one at a time, so it does not depend on how the batch was cut into chunks.
 */
public final class RowChain {
    public static final Digest EMPTY = new Digest(0, 0);

    private final MessageDigest sha256 = Key.newDigest();
    private final ByteBuffer link = ByteBuffer.allocate(5 * Long.BYTES);

    public Digest extend(Digest before, List<Row> rows) {
        Digest digest = before;
        for (Row row : rows) {
            link.clear().putLong(digest.high()).putLong(digest.low());
            link.putLong(row.account()).putLong(row.asset()).putLong(row.units());
            ByteBuffer hash = ByteBuffer.wrap(sha256.digest(link.array()));
            digest = new Digest(hash.getLong(), hash.getLong());
        }
        return digest;
    }
}
