package kestrel.state;

import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.operate.RetireBatch;
import org.jspecify.annotations.Nullable;

/** How a funds leader asks the ledger about a batch of transfers that it no longer holds. */
@FunctionalInterface
public interface RetiredBatches {
    /** For a machine that never leads a running venue. */
    RetiredBatches UNREACHABLE = (_, _, answer) -> answer.accept(null);

    /**
     * Those of one id, by any partition.
     *
     * @param found oldest first
     * @param followGap whether the ledger has a gap. These are then the retirements after the last gap, and there may be earlier ones
     */
    record Retirements(List<RetireBatch> found, boolean followGap) {
        public static final Retirements NONE = new Retirements(List.of(), false);
    }

    /** Answers once, on the machine's thread: with the id's retirements up to at least this stamp, or with null if the ledger cannot say yet. */
    void find(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer);
}
