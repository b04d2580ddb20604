package kestrel.funds.operations;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.funds.payouts.PayoutState;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.operate.ListingRules;
import org.jspecify.annotations.Nullable;

/** What operators have stopped: pairs that are not open, frozen accounts and revoked keys. */
public final class Restrictions {
    private final RetiredKeys retiredKeys;
    private final Clearings clearings;
    private final PairPhases phases;
    private final PayoutState payouts;
    private long version;
    private final BitSet overcharging = new BitSet();
    private long[] frozen = {};
    private long[] revokedKeyTags = {};

    public Restrictions(RetiredKeys retiredKeys, Clearings clearings, PairPhases phases, PayoutState payouts) {
        this.payouts = payouts;
        this.phases = phases;
        this.clearings = clearings;
        this.retiredKeys = retiredKeys;
    }

    public void set(Venue venue) {
        version = venue.version();
        Listing listing = venue.listing();
        for (Pair pair : listing.pairs()) {
            overcharging.set(
                    pair.id(), ListingRules.overcharges(pair, listing.assets().get(pair.base())));
        }
        frozen = venue.frozen().stream().mapToLong(Long::longValue).toArray();
        revokedKeyTags = venue.keys().stream()
                .filter(Key::revoked)
                .mapToLong(Envelope::keyTagOf)
                .sorted()
                .toArray();
    }

    public boolean isRevoked(long keyTag) {
        return (revokedKeyTags.length > 0 && Arrays.binarySearch(revokedKeyTags, keyTag) >= 0)
                || retiredKeys.holds(keyTag);
    }

    public boolean isFrozen(long account) {
        return (frozen.length > 0 && Arrays.binarySearch(frozen, account) >= 0) || payouts.owed.freezes(account);
    }

    /** Why the request may not go to the pair, or null. */
    public @Nullable Reason against(Request request, Pair pair, long nowMicros) {
        if (pair.state().hasEnded() && !request.cancels()) {
            return pair.state() == PairState.RELISTED ? Reason.PAIR_RELISTED : Reason.PAIR_DELISTED;
        }
        if (!request.isPriced() && !request.placesLevels()) {
            return null;
        }
        if (isFrozen(request.account)) {
            return Reason.ACCOUNT_FROZEN;
        }
        if (clearings.isOwed(request.account)) {
            // It would be cancelled with those from before the freeze.
            return Reason.RESULTS_PENDING;
        }
        if (payouts.lacksClaim() && pair.state() != PairState.HALTED) {
            // The account may be about to be frozen.
            return Reason.NOT_READY;
        }
        Reason fault = againstTerms(request, pair);
        return fault == null && pair.state() == PairState.OPEN && !mayWait(request) && phases.isSurelyPaused(pair.id(), nowMicros, version)
                ? Reason.PAIR_AUCTION
                : fault;
    }

    /** Whether {@link #against} could find nothing in a request that {@link #mayWait}, beyond {@link #againstTerms} and an ended pair. */
    public boolean restrictsNoAccount() {
        return frozen.length == 0 && !payouts.owed.freezesAny() && !clearings.isAnyOwed() && !payouts.lacksClaim();
    }

    /** Whether it could wait on the book for the end of an auction or a pause. */
    public static boolean mayWait(Request request) {
        return request.action == Action.REPLACE || request.mayStayOpen();
    }

    /** The part of {@link #against} that depends only on the venue, for a request that places something on a pair that has not ended. */
    public @Nullable Reason againstTerms(Request request, Pair pair) {
        if (overcharging.get(pair.id())) {
            return Reason.PAIR_CANCEL_ONLY;
        }
        Protection protection = pair.protection();
        if (protection.isTooLarge(request.quantity)) {
            return Reason.ABOVE_MAX_QUANTITY;
        }
        if (request.price > 0 && protection.isTooSmall(pair, request.price, request.quantity)) {
            return Reason.BELOW_MIN_VALUE;
        }
        if (pair.state() == PairState.OPEN || pair.state() == PairState.AUCTION) {
            return pair.state() == PairState.OPEN || mayWait(request) ? null : Reason.PAIR_AUCTION;
        }
        if (pair.state() == PairState.POST_ONLY) {
            // A replace keeps its order's time in force, so it could trade.
            return (request.action == Action.NEW && request.tif == TimeInForce.POST_ONLY)
                            || request.action == Action.QUOTE
                    ? null
                    : Reason.PAIR_POST_ONLY;
        }
        return pair.state() == PairState.HALTED ? Reason.PAIR_HALTED : Reason.PAIR_CANCEL_ONLY;
    }
}
