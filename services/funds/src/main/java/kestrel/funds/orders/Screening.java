package kestrel.funds.orders;

import kestrel.funds.FundsState;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Envelope;

/** The checks of the {@link FastPath} that need only the request, its sender and the venue. They read no table, so any thread may make them. */
public final class Screening {
    private final FundsState state;

    public Screening(FundsState state) {
        this.state = state;
    }

    /** Whether it may try the fast path. An order that passes is given the amount that it would lock. */
    public boolean passes(Envelope sender, Request request) {
        if (request.account <= Listing.FEE_ACCOUNT
                || !sender.allows(Key.Access.TRADE, request.account)
                || request.clientOrderId <= 0
                || !state.isListed(request.pair)
                || !state.owns(request.account)) {
            return false;
        }
        Pair pair = state.pair(request.pair);
        if (pair.state().hasEnded() || request.isOco()) {
            return false;
        }
        if (request.action == Action.CANCEL) {
            return request.target > 0 && request.side == Side.BUY && request.tif == TimeInForce.GTC && !request.market;
        }
        if (!request.isPriced()
                || TermsCheck.faultInTerms(request, pair) != null
                || state.restrictions.againstTerms(request, pair) != null) {
            return false;
        }
        if (request.action == Action.REPLACE) {
            return request.target > 0;
        }
        // A market buy with no limit on its spending takes all that is available.
        request.locked = request.market && request.side == Side.BUY ? request.maxSpend : request.lockOn(pair);
        return request.locked > 0 && request.tif != TimeInForce.FOK && !request.isByAmount();
    }
}
