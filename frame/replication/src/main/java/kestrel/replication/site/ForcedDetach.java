package kestrel.replication.site;

import kestrel.protocol.Sites;
import kestrel.replication.site.WitnessFiles.Verdict;

/**
 * Records in the witness that an operator has detached the standby by force, so that the standby can never be promoted.
 * If the witness cannot be reached, the venue goes on by the operator's word alone, and this keeps retrying.
 */
final class ForcedDetach {
    private static final int TRIES_PER_LEASE = 4;

    private final WitnessClient witness;
    private final Sites pair;
    private final long begunAt;
    private boolean trying;
    private boolean told;
    private long triedAt;

    ForcedDetach(WitnessClient witness, Sites pair, long nowNanos) {
        this.witness = witness;
        this.pair = pair;
        begunAt = nowNanos;
        tell(nowNanos);
    }

    /** A try that failed long ago says nothing of the witness now. */
    boolean isFreshFor(Sites now, long nowNanos) {
        return pair.equals(now) && nowNanos - begunAt < pair.leaseNanos();
    }

    /** Whether the witness has answered, has failed, or hangs. */
    boolean hasTried(long nowNanos) {
        return !trying || isOverdue(nowNanos);
    }

    /** Once the venue has gone on alone, a witness that comes back must not let the standby be promoted. */
    void retry(Sites now, long nowNanos) {
        if (!told && !trying && now.pairing() != pair.pairing() && isOverdue(nowNanos)) {
            tell(nowNanos);
        }
    }

    private boolean isOverdue(long nowNanos) {
        return nowNanos - triedAt > pair.leaseNanos() / TRIES_PER_LEASE;
    }

    private void tell(long nowNanos) {
        trying = true;
        triedAt = nowNanos;
        witness.settle(pair.attachment(), Verdict.DETACHED, _ -> {
            trying = false;
            told = witness.saysDetached(pair.attachment());
        });
    }
}
