package kestrel.operations;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import kestrel.replication.site.SiteStatus;

/**
 * Judges when the answers to a request about the two sites are a failure. Any one member of a standby can begin a promotion, so once
 * one has taken that request, another's refusal does not mean that the venue stays. And the live site hears of the standby's state later
 * than the command does, so its first refusal of a standby that has just said that it is ready is not final either.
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
