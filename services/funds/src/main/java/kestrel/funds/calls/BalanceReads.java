package kestrel.funds.calls;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.funds.Barriers;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/** Answers the calls that change nothing, after the barrier. A listing's cursor is a table slot. */
public final class BalanceReads {
    /** Rows in a page, and slots looked at for one. A longer list would start in the old generation, and keep its rows for good. */
    private static final int PAGE = 8192;

    /** A row with a label can take 125 bytes, and a page must fit in a message. */
    static final int ORDERS_PER_PAGE = 4096;

    private final FundsState state;
    private final Outbox outbox;
    private final Barriers barriers;
    private final Waiters waiters;
    private final ReadQueues queues;

    public BalanceReads(FundsState state, Outbox outbox, Barriers barriers, Waiters waiters, ReadQueues queues) {
        this.queues = queues;
        this.state = state;
        this.outbox = outbox;
        this.barriers = barriers;
        this.waiters = waiters;
    }

    public void readBalances(Caller caller, Call.ReadBalances call) {
        if (!caller.covers(call.account())) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
        } else if (!state.owns(call.account())) {
            outbox.fail(caller, call.callId(), state.whyNotOwned());
        } else {
            queues.start(caller, call.callId(), barriers.current().waitToRead(call.account()), () -> balancesOf(call));
        }
    }

    public void listBalances(Caller caller, Call.ListBalances call) {
        startPage(caller, call.callId(), call.cursor(), () -> balancePage(caller, call));
    }

    public void listOrders(Caller caller, Call.ListOrders call) {
        startPage(caller, call.callId(), call.cursor(), () -> orderPage(caller, call));
    }

    public void readProgress(Caller caller, Call.ReadProgress call, long stampFloor) {
        queues.start(
                caller, call.callId(), barriers.current().waitForAll(), new SettlementWait(call.callId(), stampFloor));
    }

    /** A client that has not heard of a new partition would miss its accounts. */
    private void startPage(Caller caller, long callId, int cursor, Supplier<Reply> page) {
        queues.startLong(
                caller,
                callId,
                waitForPage(caller, cursor),
                () -> true,
                () -> state.isDividing() ? new Reply.Failed(callId, Reason.SHARD_RECOVERING) : page.get());
    }

    /** Later pages see a later state than the first did, so they need no barrier of their own. */
    private Barriers.@Nullable Wait waitForPage(Caller caller, int cursor) {
        return cursor == 0 ? barriers.current().waitToList(caller) : null;
    }

    private Reply balancesOf(Call.ReadBalances call) {
        int account = state.balances.findAccount(call.account());
        if (state.awaitsReversal(call.account(), call.account()) || !state.balances.fits(account)) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<Balance> rows = new ArrayList<>();
        if (account != NONE) {
            state.balances.forEachOf(account, rows::add);
        }
        return new Reply.Balances(call.callId(), 0, rows);
    }

    private Reply balancePage(Caller caller, Call.ListBalances call) {
        if (state.awaitsReversal(caller.firstAccount(), caller.lastAccount())) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<Balance> rows = new ArrayList<>();
        int limit = state.balances.accountSlotLimit();
        int slot = Math.max(1, call.cursor());
        for (int seen = 0; slot < limit && seen < PAGE && rows.size() < PAGE; slot++, seen++) {
            if (caller.covers(state.balances.accountAt(slot)) && state.owns(state.balances.accountAt(slot))) {
                if (!state.balances.fits(slot)) {
                    return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
                }
                state.balances.forEachOf(slot, rows::add);
            }
        }
        return new Reply.Balances(call.callId(), slot < limit ? slot : 0, rows);
    }

    private Reply orderPage(Caller caller, Call.ListOrders call) {
        // The cursor would lie among the events of an order that is in no list.
        if (call.cursor() == Call.ListOrders.AT_ONCE && barriers.isMidRequestOf(caller)) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<OpenOrder> rows = new ArrayList<>();
        int limit = state.orders.slotLimit();
        int slot = Math.max(1, call.cursor());
        for (int seen = 0; slot < limit && seen < PAGE && rows.size() < ORDERS_PER_PAGE; slot++, seen++) {
            if (state.isResting(slot) && caller.covers(state.orders.account(slot))) {
                rows.add(state.describe(slot));
            }
        }
        return new Reply.Orders(call.callId(), slot < limit ? slot : 0, rows, queues.resultsCursor());
    }

    /** Notes the lanes' counts when first asked, so that it ends even while trading goes on. */
    private final class SettlementWait implements ReadQueues.Answer {
        private final long callId;
        private final long laneStamp;
        private final long deadline = waiters.deadline();
        private List<Long> appliedStamps = List.of();
        private long[] moved = {};

        SettlementWait(long callId, long laneStamp) {
            this.laneStamp = laneStamp;
            this.callId = callId;
        }

        @Override
        public @Nullable Reply get() {
            if (moved.length == 0) {
                appliedStamps = IntStream.range(0, state.listing().shards())
                        .mapToObj(state.lanes::appliedStamp)
                        .toList();
                moved = IntStream.range(0, state.listing().lanes())
                        .mapToLong(state.lanes::moved)
                        .toArray();
            }
            boolean settled =
                    IntStream.range(0, moved.length).allMatch(lane -> state.lanes.settled(lane) >= moved[lane]);
            return settled || waiters.hasPassed(deadline)
                    ? new Reply.Progress(callId, appliedStamps, settled, laneStamp)
                    : null;
        }
    }
}
