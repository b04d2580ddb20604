package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import kestrel.protocol.Action;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.state.GroupedTable;
import kestrel.state.Lookahead;
import org.agrona.collections.LongHashSet;

/**
 * Prototype: requests that have passed every check that needs no account. Each group checks and changes its accounts, and
 * the deciding thread then logs and answers them in the order of arrival. One that a group cannot accept takes the usual
 * path afterwards, and so do its account's later ones.
 */
final class Reservations {
    static final int CAPACITY = 1024;
    private static final int DEFERRED = -1;

    private final FundsState state;
    private final Recorder recorder;
    private final Outbox outbox;
    private final RequestQueues queues;
    private final Attachment[] senders = new Attachment[CAPACITY];
    private final Request[] requests = new Request[CAPACITY];
    private final int[] places = new int[CAPACITY];
    private final Group[] groups = new Group[GroupedTable.GROUPS];
    private final long[] pending = new long[2048];
    private int count;

    private final class Group {
        final int[] indexes = new int[CAPACITY];
        final long[] tickets = new long[CAPACITY];
        final int[] orders = new int[CAPACITY];
        final Prefetch prefetch = new Prefetch(state);
        final LongHashSet deferred = new LongHashSet();
        int size;

        void run() {
            for (int first = 0; first < size; first += Lookahead.GROUP) {
                int end = Math.min(size, first + Lookahead.GROUP);
                for (int i = first; i < end; i++) {
                    prefetch.decision(requests[indexes[i]]);
                }
                prefetch.fetch();
                for (int i = first; i < end; i++) {
                    Request request = requests[indexes[i]];
                    boolean behind = !deferred.isEmpty() && deferred.contains(request.account);
                    int order = behind ? DEFERRED : reserve(senders[indexes[i]], request, tickets[i]);
                    orders[i] = order;
                    if (order == DEFERRED) {
                        deferred.add(request.account);
                    }
                }
            }
            if (!deferred.isEmpty()) {
                deferred.clear();
            }
        }
    }

    Reservations(FundsState state, Recorder recorder, Outbox outbox, RequestQueues queues) {
        this.state = state;
        this.recorder = recorder;
        this.outbox = outbox;
        this.queues = queues;
        Arrays.setAll(groups, _ -> new Group());
    }

    void add(Attachment from, Request request) {
        int shard = state.pair(request.pair).shard();
        Group group = groups[GroupedTable.groupOf(request.account)];
        request.session = from.shortNumber;
        places[count] = group.size;
        group.tickets[group.size] = state.lanes.sent(shard) + ++pending[shard];
        group.indexes[group.size++] = count;
        senders[count] = from;
        requests[count++] = request;
    }

    void flush() {
        if (count == 0) {
            return;
        }
        if (count >= Crew.LEAST_STEPS) {
            state.inGroups(group -> groups[group].run());
        } else {
            for (Group group : groups) {
                group.run();
            }
        }
        int deferred = 0;
        for (int i = 0; i < count; i++) {
            Request request = requests[i];
            int order = groups[GroupedTable.groupOf(request.account)].orders[places[i]];
            pending[state.pair(request.pair).shard()] = 0;
            if (order == DEFERRED) {
                senders[deferred] = senders[i];
                requests[deferred++] = request;
                continue;
            }
            long ticket = recorder.acceptReserved(request);
            if (deferred > 0 && order != NONE) {
                state.orders.setTicket(order, ticket);
            }
            outbox.answer(senders[i], request.number, kestrel.funds.tables.Sessions.accepted(request.locked));
        }
        count = 0;
        for (Group group : groups) {
            group.size = 0;
        }
        for (int i = 0; i < deferred; i++) {
            queues.submit(senders[i], requests[i]);
        }
    }

    private int reserve(Attachment from, Request request, long ticket) {
        if (state.orders.find(request.account, request.clientOrderId) != NONE) {
            return DEFERRED;
        }
        Pair pair = state.pair(request.pair);
        int subject = state.subjectOf(request);
        if (request.action == Action.NEW) {
            boolean spends = request.market && request.side == Side.BUY;
            request.expiresByTimer = false;
            request.locked = spends ? request.maxSpend : pair.paid(request.side, request.price, request.quantity);
            if (request.locked == 0
                    || request.locked > state.balances.available(subject)
                    || (from.openOrders != 0
                            && state.orders.hasAtLeast(
                                    request.account,
                                    from.openOrders,
                                    state.listing().shards()))) {
                return DEFERRED;
            }
        } else {
            request.market = false;
            request.maxSpend = 0;
            request.tif = TimeInForce.GTC;
            request.side = subject == NONE ? Side.BUY : state.orders.side(subject);
            request.locked = subject == NONE ? 0 : state.orders.extraNeed(subject, pair, request);
            if (request.locked > 0 && request.locked > state.balances.available(state.orders.balance(subject))) {
                return DEFERRED;
            }
        }
        return state.reserve(request, subject, ticket);
    }
}
