package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.operations.Restrictions;
import kestrel.funds.retries.RepeatCheck;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.ShareRule;
import kestrel.funds.shares.Sweeps;
import kestrel.protocol.Action;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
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

    // As of the last call of canUseFastPath.
    private long mostBacklog;
    private boolean restrictsNoAccount;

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
        mostBacklog = capacity.assuredBacklog();
        restrictsNoAccount = state.restrictions.restrictsNoAccount();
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

    /**
     * For a request that has passed its {@link Screening} and has no answer and no open order's id, while all {@link #canUseFastPath}. See
     * {@link Admission#answerForwarded}.
     */
    public boolean accepts(Attachment from, Request request, int likelySubject) {
        Pair pair = state.pair(request.pair);
        if (state.lanes.backlog(pair.shard()) >= mostBacklog || !(request.isPlain() || hasPlainEffect(request))) {
            return false;
        }
        int subject = NONE;
        int target = NONE;
        if (request.action == Action.NEW) {
            subject = state.balances.find(request.account, pair.paidAsset(request.side), likelySubject);
            if (!mayPlace(request, pair) || !allowsOrder(from, request, subject)) {
                return false;
            }
        } else if (request.action == Action.REPLACE) {
            subject = target = state.orderChanges.subjectOf(request, likelySubject);
            if (!mayPlace(request, pair) || !allowsReplace(request, pair, target)) {
                return false;
            }
        } else if (request.once()) {
            target = state.orders.findTarget(request.account, request.target, request.pair, likelySubject);
            if (isMisnamed(request, target)) {
                return false;
            }
        }
        long reach = subject == NONE ? 0 : sweeps.reach(request, target);
        if (!sweeps.hasRoom(from.throttle.keyTag, request, reach) || !from.throttle.admits(request)) {
            return false;
        }
        admission.forward(from, request, subject, target);
        sweeps.onSent(from.throttle.keyTag, request, reach);
        return true;
    }

    private boolean hasPlainEffect(Request request) {
        return (request.isOnlyNamed() || admission.hasPlainEffect(request)) && receipts.isFirstSending(request);
    }

    /** An order that is no target, as on another pair, may have the id all the same. */
    private boolean isMisnamed(Request request, int target) {
        return request.nameCheck() != 0
                && state.isMisnamed(
                        request, target != NONE ? target : state.orders.find(request.account, request.target));
    }

    private boolean mayPlace(Request request, Pair pair) {
        return context.isShardLive(pair.shard())
                && ((restrictsNoAccount && Restrictions.mayWait(request))
                        || state.restrictions.against(request, pair, context.micros()) == null);
    }

    private boolean allowsOrder(Attachment from, Request order, int balance) {
        return !admission.hasTooManyOrders(from, order) && order.locked <= state.balances.available(balance);
    }

    private boolean allowsReplace(Request replace, Pair pair, int target) {
        return ((replace.isPlain() && replace.tif.canRest())
                        || (!isMisnamed(replace, target) && admission.misfit(replace, target) == null))
                && admission.fundAmendment(replace, pair, target);
    }
}
