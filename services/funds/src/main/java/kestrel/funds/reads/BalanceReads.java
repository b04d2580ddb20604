package kestrel.funds.reads;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.results.Barriers;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Answers the calls that change nothing, after the barrier. A listing's cursor is a table slot. */
public final class BalanceReads {
    /** Rows in a page. A longer list would start in the old generation, and keep its rows for good. */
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
            queues.start(caller, call.callId(), barriers.current().waitFor(call.account()), () -> balancesOf(call));
        }
    }

    public void listBalances(Caller caller, Call.ListBalances call) {
        IntPredicate isWanted =
                slot -> caller.covers(state.balances.accountAt(slot)) && state.owns(state.balances.accountAt(slot));
        TablePage.Rows rows = (slots, next) -> balancePage(caller, call, slots, isWanted, next);
        startPage(
                caller,
                call.callId(),
                call.cursor(),
                new TablePage(waiters, call.cursor(), state.balances::accountSlotLimit, isWanted, PAGE, rows));
    }

    public void listOrders(Caller caller, Call.ListOrders call) {
        // One that is in flight may be resting by the time that the page is read.
        IntPredicate isWanted = slot -> state.orders.inUse(slot) && caller.covers(state.orders.account(slot));
        TablePage.Rows rows = (slots, next) -> orderPage(caller, call, slots, isWanted, next);
        startPage(
                caller,
                call.callId(),
                call.cursor(),
                new TablePage(waiters, call.cursor(), state.orders::slotLimit, isWanted, ORDERS_PER_PAGE, rows)
                        .weighing(state.orders::places));
    }

    public void readProgress(Caller caller, Call.ReadProgress call) {
        Barriers.Barrier barrier = barriers.current();
        queues.start(caller, call.callId(), barrier.waitForAll(), new SettlementWait(call.callId(), barrier));
    }

    public void readPauses(Caller caller, long callId) {
        queues.start(
                caller, callId, null, new PauseRead(state, barriers.current().waitForAll(), callId));
    }

    /** A client that has not heard of a new partition would miss its accounts. */
    private void startPage(Caller caller, long callId, int cursor, TablePage page) {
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
        if (state.operationChanges.awaitsReversal(call.account(), call.account()) || !state.balances.fits(account)) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<Balance> rows = new ArrayList<>();
        if (account != NONE) {
            state.balances.forEachOf(account, rows::add);
        }
        return new Reply.Balances(call.callId(), 0, rows);
    }

    private Reply balancePage(
            Caller caller, Call.ListBalances call, IntArrayList slots, IntPredicate isWanted, int next) {
        if (state.operationChanges.awaitsReversal(caller.firstAccount(), caller.lastAccount())) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<Balance> rows = new ArrayList<>();
        for (int slot : slots.toIntArray()) {
            if (rows.size() >= PAGE) {
                return new Reply.Balances(call.callId(), slot, rows);
            }
            if (isWanted.test(slot)) {
                if (!state.balances.fits(slot)) {
                    return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
                }
                state.balances.forEachOf(slot, rows::add);
            }
        }
        return new Reply.Balances(call.callId(), next, rows);
    }

    private Reply orderPage(Caller caller, Call.ListOrders call, IntArrayList slots, IntPredicate isWanted, int next) {
        // The cursor would lie among the events of an order that is in no list.
        if (call.cursor() == Call.ListOrders.AT_ONCE && barriers.isMidRequestOf(caller)) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        List<OpenOrder> rows = new ArrayList<>();
        for (int slot : slots.toIntArray()) {
            if (isWanted.test(slot) && state.isResting(slot)) {
                state.list(slot, rows::add);
            }
        }
        return new Reply.Orders(call.callId(), next, rows, queues.resultsCursor());
    }

    /** Notes the lanes' counts when first asked, so that it ends even while trading goes on. */
    private final class SettlementWait implements ReadQueues.Answer {
        private final long callId;
        private final Barriers.Barrier barrier;
        private final long deadline = waiters.deadline();
        private List<Long> appliedStamps = List.of();
        private long[] moved = {};

        SettlementWait(long callId, Barriers.Barrier barrier) {
            this.barrier = barrier;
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
                    ? new Reply.Progress(callId, appliedStamps, settled, barrier.toldStamp())
                    : null;
        }
    }
}
