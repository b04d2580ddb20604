package kestrel.client;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;

/** Deposits and withdrawals that are applied once, however often a batch with this id and these rows is sent. */
public final class TransferBatch {
    /**
     * How a batch went.
     *
     * @param repeated rows that an earlier sending had already decided
     * @param failures rows that moved nothing, by index in the batch; they are the same on every rerun
     * @param epoch the venue's, or zero if it has no witness. Pay on no answer with a lower one than you have seen
     * @param drill whether the venue is a rehearsal, whose withdrawals nobody may pay
     * @param isOnlyBooked whether an operator has booked the batch by hand after a restore. Custody had paid it, and must not again
     */
    public record Result(
            long repeated, List<Reply.Transferred.Failure> failures, long epoch, boolean drill, boolean isOnlyBooked) {
        public Result(long repeated, List<Reply.Transferred.Failure> failures, long epoch, boolean drill) {
            this(repeated, failures, epoch, drill, false);
        }
    }

    private static final int HASHED_AT_ONCE_BYTES = 16 * 1024;

    final String id;
    final List<Call.Transfers.Row> rows;
    final String contentHash;
    final LongSummaryStatistics accounts;

    /** Reads all the rows to hash them, so make a large batch off the client's thread. The list is not copied. */
    public TransferBatch(String id, List<Call.Transfers.Row> rows) {
        if (id.isEmpty() || id.length() > Call.Transfers.MAX_TEXT_CHARS) {
            throw new IllegalArgumentException("a batch id has 1 to " + Call.Transfers.MAX_TEXT_CHARS + " characters");
        }
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(id)) {
            // It would be sent with a question mark, and so be another batch's id.
            throw new IllegalArgumentException("a batch id must not have half of a surrogate pair");
        }
        this.id = id;
        this.rows = rows;
        contentHash = hash(rows);
        accounts = rows.stream().mapToLong(Call.Transfers.Row::account).summaryStatistics();
    }

    private static String hash(List<Call.Transfers.Row> rows) {
        MessageDigest digest = Key.newDigest();
        Encoder bytes = new Encoder();
        for (Call.Transfers.Row row : rows) {
            if (bytes.varint(row.account())
                            .varint(row.asset())
                            .signed(row.units())
                            .size()
                    >= HASHED_AT_ONCE_BYTES) {
                digest.update(bytes.array(), 0, bytes.size());
                bytes.clear();
            }
        }
        digest.update(bytes.array(), 0, bytes.size());
        return HexFormat.of().formatHex(digest.digest());
    }
}
