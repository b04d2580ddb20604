package kestrel.funds;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Prevents a wrong final rejection while this partition's configuration is out of date. Partition 0 decides the venue's
 * configuration, so a gateway may already show clients a new pair, or an unfrozen account, that this partition has yet
 * to hear of. A rejection for such a reason becomes the refusal {@code not_ready}, which the client may retry.
 */
public final class VenueLag {
    private static final Set<Reason> FROM_THE_VENUE = EnumSet.of(
            Reason.UNKNOWN_PAIR,
            Reason.UNKNOWN_ASSET,
            Reason.PAIR_CANCEL_ONLY,
            Reason.PAIR_POST_ONLY,
            Reason.PAIR_AUCTION,
            Reason.ACCOUNT_FROZEN,
            Reason.BELOW_MIN_VALUE,
            Reason.ABOVE_MAX_QUANTITY);

    private final FundsState state;
    private long heardVersion;

    VenueLag(FundsState state) {
        this.state = state;
    }

    void hear(long version) {
        heardVersion = Math.max(heardVersion, version);
    }

    /** Turns a rejection that rests on an old version of the venue into a refusal. */
    public @Nullable Reason weigh(@Nullable Reason reason) {
        return reason != null
                        && heardVersion > Objects.requireNonNull(state.venue()).version()
                        && FROM_THE_VENUE.contains(reason)
                ? Reason.NOT_READY
                : reason;
    }
}
