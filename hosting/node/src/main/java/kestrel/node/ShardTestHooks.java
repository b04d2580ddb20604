package kestrel.node;

import kestrel.matching.WorkBudget;
import org.jspecify.annotations.Nullable;

/**
 * How a test makes a process's shards differ from the usual.
 *
 * @param defect a bug to act out, or null
 * @param tradesPerEntry the same throughout a cluster
 * @param hastyHelper whether the helper thread is given shards however little waits
 */
public record ShardTestHooks(@Nullable Defect defect, int tradesPerEntry, boolean hastyHelper) {
    public ShardTestHooks(@Nullable Defect defect) {
        this(defect, WorkBudget.TRADES_PER_ENTRY, false);
    }
}
