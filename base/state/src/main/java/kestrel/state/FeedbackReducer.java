package kestrel.state;

import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;

/**
 * Reduces entries of the shard logs and the ledger to their effects on one funds partition. It knows nothing of the
 * machine's state, so it can run on another thread.
 */
public interface FeedbackReducer {
    /** Goes before the entries. The listing must be no older than their stamps. */
    void follow(Listing listing);

    /** Whether a shard must not cut its entries down for this partition, since it counts requests from before a split. */
    boolean needsWholeEntries();

    /** Whether all that was in flight at the partition's last split has come back. It cannot be split again until then. */
    boolean isPastSplit();

    /** The next entry of a shard's log. */
    void results(int shard, long stamp, Decoder entry);

    /** The next entry of the ledger. It must come after the results that it settles. */
    void ledger(long stamp, Decoder entry);

    /** Whether an entry since the last {@link #finish} has left work, with which its shard goes on only after the next batch. */
    boolean keepsShardWaiting();

    /** The effects of the entries since the last call, for {@link Leadership#onFeedback}. Valid until the next entry. */
    Decoder finish();
}
