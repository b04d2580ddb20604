package kestrel.state;

import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.operate.RetireBatch;
import org.jspecify.annotations.Nullable;

/**
 * Looks up an old batch of transfers in the ledger, for a funds leader.
 *
 * <p>A batch of deposits or withdrawals must apply only once, however much later its id is sent again. Funds cannot
 * hold every batch in memory, so it <em>retires</em> the old ones: it writes what it knows of each to the ledger, as a
 * {@link RetireBatch}, and keeps only the id, in a Bloom filter. When an id arrives that the filter may hold, the
 * leader asks here whether it really was retired, and takes the batch back if so.
 *
 * <p>This is an interface because a state machine does no I/O. The process that runs it supplies the search.
 */
@FunctionalInterface
public interface RetiredBatches {
    /**
     * Always answers that the ledger cannot say. It is for a machine that never leads a running venue, and so has no
     * ledger to ask.
     */
    RetiredBatches UNREACHABLE = (_, _, answer) -> answer.accept(null);

    /**
     * What the ledger has for one batch id. There can be several records, since each partition retires its own part of
     * a batch, and may take it back and retire it again.
     *
     * @param found the records of all partitions, oldest first
     * @param followGap whether a part of the ledger is lost. If so, {@code found} has only the records after the last
     *     gap, and a partition that has none there cannot conclude that the id is new
     */
    record Retirements(List<RetireBatch> found, boolean followGap) {
        /** The ledger has no gap, and no record of the id. */
        public static final Retirements NONE = new Retirements(List.of(), false);
    }

    /**
     * Starts a search for the records of one batch id.
     *
     * @param id the digest of the batch's id
     * @param throughStamp how far the ledger must have come, so that no retirement is missed that is still on its way
     *     there
     * @param answer is called once, on the machine's thread. It gets null if the ledger cannot say yet, and the caller
     *     then asks again later
     */
    void find(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer);
}
