package kestrel.funds.reads;

import java.util.List;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.orders.OrderFinder;
import kestrel.funds.orders.OrdersAtAMoment;
import kestrel.funds.results.Barriers;
import kestrel.funds.retries.FateRead;
import kestrel.funds.sessions.DisconnectTimers;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Answers a trader's calls about one account: those by which it reconciles its own records with the venue's, and those
 * that run its cancel-on-disconnect timers.
 */
public final class AccountCalls {
    private static final int ROWS_PER_PART = 1024;

    private final FundsState state;
    private final LeaderContext context;
    private final Outbox outbox;
    private final Barriers barriers;
    private final Waiters waiters;
    private final ReadQueues reads;
    private final OrderFinder finder;
    private final DisconnectTimers timers;

    public AccountCalls(
            FundsState state,
            LeaderContext context,
            Outbox outbox,
            Barriers barriers,
            Waiters waiters,
            ReadQueues reads,
            OrderFinder finder,
            DisconnectTimers timers) {
        this.state = state;
        this.context = context;
        this.outbox = outbox;
        this.barriers = barriers;
        this.waiters = waiters;
        this.reads = reads;
        this.finder = finder;
        this.timers = timers;
    }

    public void submit(Caller caller, Envelope sender, Throttle throttle, AccountCall call) {
        Reason obstacle = obstacle(caller, sender, throttle, call);
        if (obstacle != null) {
            outbox.fail(caller, call.callId(), obstacle);
            return;
        }
        switch (call) {
            case AccountCall.Timer timer -> timers.submit(caller, throttle, timer);
            case AccountCall.ReadFate read ->
                reads.start(caller, call.callId(), null, new FateRead(state, barriers, waiters, read));
            case AccountCall.ReadOrders read ->
                reads.startLong(
                        caller,
                        call.callId(),
                        barriers.current().waitToRead(read.account(), read.pair()),
                        () -> finder.isReady(read.account()),
                        new OrdersAnswer(caller, throttle, read));
            case AccountCall.ReadLastQuote(long callId, long account, int pair) ->
                outbox.reply(caller, new AccountReply.LastQuote(callId, state.lastQuoteNumber(account, pair)));
            case AccountCall.ReadFills _, AccountCall.ReadClosedOrders _ -> allowSearch(caller, call);
        }
    }

    private void allowSearch(Caller caller, AccountCall call) {
        reads.start(caller, call.callId(), barriers.current().waitFor(call.account()), () -> {
            context.requestSeal();
            return new AccountReply.FillsAllowed(call, context.stampFloor());
        });
    }

    private @Nullable Reason obstacle(Caller caller, Envelope sender, Throttle throttle, AccountCall call) {
        boolean timer = call instanceof AccountCall.Timer;
        if (!sender.allows(timer ? Key.Access.TRADE : Key.Access.READ, call.account())) {
            return Reason.FORBIDDEN;
        }
        if (!state.owns(call.account())) {
            return state.whyNotOwned();
        }
        if (call instanceof AccountCall.ReadOrders read
                && read.pair() != Request.ALL_PAIRS
                && !state.isListed(read.pair())) {
            return state.lag.weigh(Reason.UNKNOWN_PAIR);
        }
        // A resend is free, and its answer needs this read. A FIX session asks for the last quote unbidden.
        boolean isFree = timer
                || call instanceof AccountCall.ReadLastQuote
                || (call instanceof AccountCall.ReadFate read && read.ofRepeat());
        int searchedRows = switch (call) {
            case AccountCall.ReadFills read -> read.limit();
            case AccountCall.ReadClosedOrders read -> read.limit();
            default -> 0;
        };
        return isFree ? null : reads.charge(caller, call.callId(), throttle, Throttle.Kind.CALL, searchedRows);
    }

    /** Reads the orders at one moment, and gives a part each time that it is asked. Only the last is returned. */
    private final class OrdersAnswer implements ReadQueues.Answer {
        private final Caller caller;
        private final Throttle throttle;
        private final AccountCall.ReadOrders read;
        private @Nullable OrdersAtAMoment orders;
        private ReportCursor cursor = new ReportCursor(0);
        private int index;
        private int rows;

        OrdersAnswer(Caller caller, Throttle throttle, AccountCall.ReadOrders read) {
            this.caller = caller;
            this.throttle = throttle;
            this.read = read;
        }

        @Override
        public @Nullable Reply get() {
            if (orders == null) {
                if (!finder.isReady(read.account())) {
                    return null;
                }
                Reason obstacle = whyNot();
                if (obstacle != null) {
                    return new Reply.Failed(read.callId(), obstacle);
                }
                orders = finder.startReading(read.account(), read.pair());
                throttle.chargeRows(Throttle.Kind.CALL, orders.mostRows());
                cursor = context.resultsCursor();
            } else if (!finder.follows(orders)) {
                return new Reply.Failed(read.callId(), Reason.RESULTS_PENDING);
            }
            int parts = orders.parts(ROWS_PER_PART);
            List<OpenOrder> some = orders.part(index, ROWS_PER_PART);
            rows += some.size();
            Reply part = new AccountReply.OrdersPart(read.callId(), index++, parts, cursor, some);
            if (index == parts) {
                return part;
            }
            outbox.reply(caller, part);
            return null;
        }

        @Override
        public int pacedRows() {
            return rows;
        }

        @Override
        public void close() {
            if (orders != null) {
                finder.endReading(orders);
            }
        }

        private @Nullable Reason whyNot() {
            if (finder.count(read.account(), read.pair()) > AccountCall.ReadOrders.MAX_ROWS) {
                return Reason.TOO_MANY_ORDERS;
            }
            // The cursor would lie among the events of an order that is in no list.
            if (barriers.isMidRequest(read.account())) {
                return Reason.RESULTS_PENDING;
            }
            // Many calls can be admitted before the first of them is charged for.
            return throttle.isInDebt(Throttle.Kind.CALL) ? Reason.RATE_LIMITED : null;
        }
    }
}
