package kestrel.operations;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import kestrel.replication.site.SiteStatus;

/**
 * Decides when a {@code standby} command should fail, given the refusals that funds members answer it with. Any one
 * member of a standby can begin a promotion, so once one has accepted, another's refusal is not final. Nor is the live
 * site's first refusal of a standby that has just said that it is ready, since the live site hears that later than the
 * command does.
 */
final class Refusals {
    private final boolean ofPromotion;
    private final Duration patience;
    private boolean wasReady;
    private boolean taken;
    private boolean refused;
    private long refusedAt;
    private boolean cannotDrain;

    Refusals(boolean ofPromotion, Duration patience) {
        this.ofPromotion = ofPromotion;
        this.patience = patience;
    }

    void onStandbyReady() {
        wasReady = true;
    }

    /** Whether the live site said so in the last round, and no member may have begun a hand-over in it. */
    boolean cannotDrain() {
        return cannotDrain;
    }

    /** Takes one round of answers, in which an empty text is no refusal. Returns what the command should fail with. */
    Optional<String> judge(List<String> answers, long nowNanos) {
        Optional<String> why =
                answers.stream().filter(answer -> !answer.isEmpty()).findFirst();
        taken |= answers.contains("");
        cannotDrain = answers.contains(SiteStatus.UNDRAINED) && !answers.contains("");
        refusedAt = refused ? refusedAt : nowNanos;
        refused = why.isPresent();
        if (!ofPromotion) {
            return why;
        }
        boolean hasLasted = nowNanos - refusedAt > patience.toNanos();
        if (!taken) {
            return why.filter(_ -> hasLasted || !wasReady).map(reason -> "the standby cannot be promoted: " + reason);
        }
        return why.filter(_ -> hasLasted)
                .map(reason -> "the standby has not been promoted: " + reason
                        + ". A funds member had taken the request, so it still may be; see kestrel standby status");
    }
}
