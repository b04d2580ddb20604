package kestrel.replication.site;

import kestrel.protocol.Sites;
import kestrel.replication.site.WitnessFiles.Verdict;

/** One member's effort to tell the witness of a detach by force. The operator's word stands in for the witness only if that fails. */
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
