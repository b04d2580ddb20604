package kestrel.replication.site;

import kestrel.platform.Agent;
import kestrel.replication.consensus.Group;
import kestrel.replication.site.WitnessFiles.Verdict;

/**
 * Records in the witness that this site was promoted, so that no restore of the old site can open beside it. A planned
 * switch does not wait for the witness, which may be unreachable for long, so every start checks again and retries.
 */
public final class PromotionNotice {
    private static final long RETRY_NANOS = 500_000_000;

    private final WitnessClient witness;
    private long tryAt;

    public PromotionNotice(Group group, SiteSpec.Standby promoted) {
        witness = new WitnessClient(
                group.host.platform(), promoted.witness(), promoted.pairing(), "promoted-" + group.name(group.self));
    }

    /** Only once the site has been promoted. */
    public void step(long nowNanos) {
        if (nowNanos >= tryAt && !witness.saysPromoted() && !witness.saysRestored()) {
            tryAt = Agent.IDLE;
            witness.settle(WitnessFiles.AFTER_PROMOTION, Verdict.PROMOTED, _ -> tryAt = nowNanos + RETRY_NANOS);
        }
    }
}
