package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.retries.RepeatCheck;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.ShareRule;
import kestrel.funds.shares.Sweeps;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Envelope;
import kestrel.state.LeaderContext;

/**
 * Accepts the orders, cancels and replaces that {@link Admission} would accept at once, with the same bytes, and checks only once what is
 * alike for many. On any doubt it has no effect, and so never has to say why.
 */
public final class FastPath {
    private final FundsState state;
    private final LeaderContext context;
    private final Admission admission;
    private final RepeatCheck receipts;
    private final Removals removals;
    private final Capacity capacity;
    private final Sweeps sweeps;

    // Of the run at hand.
    private long firstAccount;
    private long lastAccount;
    private long mostBacklog;

    FastPath(
            FundsState state,
            LeaderContext context,
            Admission admission,
            RepeatCheck receipts,
            Removals removals,
            Capacity capacity,
            Sweeps sweeps) {
        this.state = state;
        this.context = context;
        this.admission = admission;
        this.receipts = receipts;
        this.removals = removals;
        this.capacity = capacity;
        this.sweeps = sweeps;
    }

    /**
     * Whether the next so many plain requests can meet no obstacle but their own: nothing is paused, short, overdue or in doubt.
     * It holds until something else than {@link #accepts} changes the state.
     */
    public boolean canUseFastPath(int requests) {
        return !state.isPaused()
                && context.pressure() == null
                && context.doubtMicros() == 0
                && !removals.hasOverdue()
                && !ShareRule.isCounted(
                        state.orderCounts.places() + (long) requests,
                        capacity.limits().openOrders())
                && !ShareRule.isCounted(
                        state.orderCounts.notes() + (long) requests,
                        capacity.limits().notedOrders())
                && receipts.isAmpleFor(requests)
                && capacity.books().isAmpleFor(requests, state)
                && state.balanceShares.isAmple(capacity.limits());
    }

    public void startRun(Envelope sender) {
        firstAccount = Math.max(sender.firstAccount, Listing.FEE_ACCOUNT + 1);
        lastAccount = sender.has(Key.Access.TRADE) ? sender.lastAccount : Listing.FEE_ACCOUNT;
        mostBacklog = capacity.assuredBacklog();
    }

    /** For a request that has no answer, and no open order's id, while all {@link #canUseFastPath}. */
    public boolean accepts(Attachment from, Request request, int likelySubject) {
        long account = request.account;
        if (account < firstAccount
                || account > lastAccount
                || request.clientOrderId <= 0
                || !state.isListed(request.pair)) {
            return false;
        }
        Pair pair = state.pair(request.pair);
        if (state.lanes.backlog(pair.shard()) >= mostBacklog || pair.state().hasEnded() || !state.owns(account)) {
            return false;
        }
        if (request.action == Action.CANCEL) {
            return request.target > 0
                    && request.side == Side.BUY
                    && request.tif == TimeInForce.GTC
                    && !request.market
                    && (request.isPlain() || hasPlainEffect(request))
                    && (request.once()
                            ? acceptsNamedCancel(from, request, likelySubject)
                            : acceptsWithinRate(from, request, NONE));
        }
        return request.isPriced()
                && TermsCheck.faultInTerms(request, pair) == null
                && (request.isPlain() || hasPlainEffect(request))
                && context.isShardLive(pair.shard())
                && state.restrictions.against(request, pair, context.micros()) == null
                && (request.action == Action.NEW
                        ? acceptsOrder(from, request, pair, likelySubject)
                        : acceptsReplace(from, request, pair, likelySubject));
    }

    private boolean hasPlainEffect(Request request) {
        return (request.isOnlyNamed() || admission.hasPlainEffect(request)) && receipts.isFirstSending(request);
    }

    private boolean acceptsNamedCancel(Attachment from, Request cancel, int likelyTarget) {
        int target = state.orders.findTarget(cancel.account, cancel.target, cancel.pair, likelyTarget);
        return !isMisnamed(cancel, target) && acceptsWithinRate(from, cancel, NONE, target);
    }

    /** An order that is no target, as on another pair, may have the id all the same. */
    private boolean isMisnamed(Request request, int target) {
        return request.nameCheck() != 0
                && state.isMisnamed(
                        request, target != NONE ? target : state.orders.find(request.account, request.target));
    }

    private boolean acceptsOrder(Attachment from, Request order, Pair pair, int likelyBalance) {
        if (order.market || order.tif == TimeInForce.FOK || admission.hasTooManyOrders(from, order)) {
            return false;
        }
        order.locked = order.lockOn(pair);
        int balance = state.balances.find(order.account, pair.paidAsset(order.side), likelyBalance);
        return order.locked <= state.balances.available(balance)
                && sweeps.reach(order) == 0
                && acceptsWithinRate(from, order, balance);
    }

    private boolean acceptsReplace(Attachment from, Request replace, Pair pair, int likelyTarget) {
        int target = state.orderChanges.subjectOf(replace, likelyTarget);
        return replace.target > 0
                && (replace.isPlain() || (!isMisnamed(replace, target) && admission.misfit(replace, target) == null))
                && admission.fundAmendment(replace, pair, target)
                && (target == NONE || sweeps.reach(replace) == 0)
                && acceptsWithinRate(from, replace, target);
    }

    private boolean acceptsWithinRate(Attachment from, Request request, int subject) {
        return acceptsWithinRate(from, request, subject, subject);
    }

    private boolean acceptsWithinRate(Attachment from, Request request, int subject, int target) {
        boolean isWithin = from.throttle.admits(request);
        if (isWithin) {
            admission.forward(from, request, subject, target);
        }
        return isWithin;
    }
}
