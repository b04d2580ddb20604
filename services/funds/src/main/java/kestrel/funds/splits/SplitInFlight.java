package kestrel.funds.splits;

import java.util.Arrays;
import kestrel.funds.FundsState;
import kestrel.protocol.Listing;

/**
 * After a partition split, tells which results in the feedback belong to requests and movements from before it. Both
 * halves must count those, whichever now has the account. It counts a private copy of the {@link Inheritance} down,
 * since feedback is read ahead of the state machine.
 */
public final class SplitInFlight {
    private final Listing listing;
    private final long[] requests;
    private final long[] movements;

    /** How many splits there were before this partition's last, and which partition that one divided. */
    private int earlierSplits;

    private int divided;
    private long requestsLeft;

    public SplitInFlight(FundsState state) {
        listing = state.listing();
        requests = new long[listing.lanes()];
        movements = new long[listing.lanes()];
        Arrays.setAll(requests, state.inheritance::requestsLeft);
        Arrays.setAll(movements, state.inheritance::movementsLeft);
        requestsLeft = Arrays.stream(requests).sum();
        for (int split = 0; split < listing.splits().size(); split++) {
            int from = listing.splits().get(split);
            if (from == state.partition || listing.firstPartitions() + split == state.partition) {
                earlierSplits = split;
                divided = from;
            }
        }
    }

    public boolean awaitRequests() {
        return requestsLeft > 0;
    }

    public boolean awaitMovements(int lane) {
        return movements[lane] > 0;
    }

    public boolean awaitNothing() {
        return !awaitRequests() && Arrays.stream(movements).allMatch(left -> left == 0);
    }

    /** Whether the partition had the account before it was divided. */
    public boolean share(long account) {
        return listing.partitionOf(account, earlierSplits) == divided;
    }

    public boolean descendFrom(int partition) {
        return partition == divided;
    }

    /** Returns whether the account's request, which the shard has just finished, is an inherited one. */
    public boolean takeRequest(int shard, long account) {
        if (requests[shard] == 0 || !share(account)) {
            return false;
        }
        requests[shard]--;
        requestsLeft--;
        return true;
    }

    /** For a request that turns out to go on in a later entry. */
    public void putBackRequest(int shard) {
        requests[shard]++;
        requestsLeft++;
    }

    public void takeMovement(int lane) {
        movements[lane]--;
    }
}
