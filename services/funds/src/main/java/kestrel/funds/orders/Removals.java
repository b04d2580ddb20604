package kestrel.funds.orders;

import java.util.BitSet;
import java.util.stream.IntStream;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.shares.WorkWindow;
import kestrel.funds.splits.StrayOrders;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sends the shards the cancels that the venue itself makes: for expiry, mass cancels, freezes and cancel on disconnect.
 * It sends each order only one, and paces large numbers, so that other traders' requests never queue behind them.
 */
public final class Removals {
    /** The most that are sent at once, which bounds a batch and the leader's pause. */
    public static final int MAX_AT_ONCE = 1 << 17;

    private static final int EXPIRIES_PER_TURN = 512;
    /** Once a turn has looked at this many orders, the next account waits for another. */
    private static final int ORDERS_PER_TURN = 4096;
    /** An account with more orders waits until the shards have answered the last such account's removals. */
    private static final int MANY_ORDERS = 1024;
    /** Accounts with more take their turns apart. */
    private static final int VERY_MANY_ORDERS = 16_384;
    /** A shard gets no more until it has answered these, so that others' requests never queue behind many. */
    private static final int EXPIRIES_IN_FLIGHT = 8192;

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final OrderFinder finder;
    private final Request removal = new Request();

    /** No order whose expiry is left to funds has a later expiry time. An earlier leader's lie behind its stamps. */
    private long timedUpToMicros;

    private int earlyLeftInTurn = ORDERS_PER_TURN;
    private int seenInTurn;

    private final WorkWindow many;
    private final WorkWindow veryMany;

    // By shard: the last ticket of expiries, and their number.
    private final Long2LongHashMap expiryTickets = new Long2LongHashMap(0);
    private final Long2LongHashMap expiryCounts = new Long2LongHashMap(0);

    public Removals(FundsState state, LeaderContext context, Recorder recorder, OrderFinder finder, Waiters waiters) {
        many = new WorkWindow(state.lanes, context, waiters, MANY_ORDERS);
        veryMany = new WorkWindow(state.lanes, context, waiters, VERY_MANY_ORDERS);
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        this.finder = finder;
        timedUpToMicros = Stamp.micros(context.stampFloor());
    }

    /** Whether the methods below can be used for the account. If not, waiters are woken when they can. */
    public boolean isReady(long account, int pair) {
        if (!finder.isReady(account) || seenInTurn >= ORDERS_PER_TURN) {
            return false;
        }
        int count = many.isOpen() && veryMany.isOpen() ? 0 : finder.count(account, pair);
        return count <= MANY_ORDERS || windowFor(count).isOpen();
    }

    /** Returns whether the last turn was cut short, so that waiters need waking. */
    public boolean startTurn() {
        boolean spent = seenInTurn >= ORDERS_PER_TURN;
        seenInTurn = 0;
        earlyLeftInTurn = ORDERS_PER_TURN;
        return spent;
    }

    /** How many orders {@link #choose} looks at. */
    int count(long account, int pair) {
        return finder.count(account, pair);
    }

    /** The pair may be {@link Request#ALL_PAIRS}. Returns how many removals it sent. If that is {@link #MAX_AT_ONCE}, call it again in a later turn. */
    public int removeAll(long account, int pair, Removal why) {
        int count = 0;
        int[] chosen = choose(account, pair);
        for (int order : chosen) {
            if (count < MAX_AT_ONCE && !state.orders.isRemoving(order)) {
                recorder.accept(removalOf(order, why), order);
                count++;
            }
        }
        noteSent(chosen);
        return count;
    }

    /**
     * The orders that can rest and have had no removal. Where a shard has yet to answer earlier removals, one of their
     * orders is chosen again, so that the answers to all those chosen show that every order has gone. It stops a
     * little past {@link #MAX_AT_ONCE}.
     */
    int[] choose(long account, int pair) {
        IntStream.Builder chosen = IntStream.builder();
        BitSet repeatedShards = new BitSet();
        int[] wanted = {MAX_AT_ONCE + 1};
        finder.forEachWhile(account, pair, order -> {
            seenInTurn++;
            int shard = state.pairOf(order).shard();
            if (state.orders.isRemoving(order) && !repeatedShards.get(shard)) {
                repeatedShards.set(shard);
                chosen.add(order);
            } else if (state.orders.canRest(order) && !state.orders.isRemoving(order)) {
                chosen.add(order);
                wanted[0]--;
            }
            return wanted[0] > 0;
        });
        return chosen.build().toArray();
    }

    /** Returns false if the order cannot rest, or has had its removal. */
    public boolean removeOne(int order, Removal why) {
        boolean due = state.orders.canRest(order)
                && !state.orders.isRemoving(order)
                && state.owns(state.orders.account(order));
        if (due) {
            recorder.accept(removalOf(order, why), order);
        }
        return due;
    }

    /** Each removal names the request, and says how many there are, so that its sender can tell when it is done. */
    void removeFor(Request massCancel, int[] orders) {
        for (int order : orders) {
            removalOf(order, Removal.MASS_CANCEL).clientOrderId = massCancel.clientOrderId;
            removal.session = massCancel.session;
            removal.number = massCancel.number;
            removal.quantity = orders.length;
            recorder.accept(removal, order);
        }
        noteSent(orders);
    }

    /** Reminds the shards of orders that have expired. Returns whether more are due. */
    public boolean expire() {
        if (!state.expiries.isDue(Long.MAX_VALUE)) {
            return false;
        }
        long now = context.micros();
        for (int left = EXPIRIES_PER_TURN; left > 0 && state.expiries.isDue(now); left--) {
            int shard = state.pairOf(firstToExpire()).shard();
            long unanswered = isAnswered(shard, expiryTickets.get(shard)) ? 0 : expiryCounts.get(shard);
            if (unanswered >= EXPIRIES_IN_FLIGHT) {
                return false;
            }
            expireFirst();
            expiryCounts.put(shard, unanswered + 1);
            expiryTickets.put(shard, state.lanes.sent(shard));
        }
        return state.expiries.isDue(now);
    }

    /** Whether the stamps have passed this expiry time and the clock has not, so that a shard would end the order early. */
    boolean isOvertakenByStamps(long expiresAt) {
        return expiresAt != 0 && expiresAt <= Stamp.micros(context.stampFloor()) && expiresAt > context.micros();
    }

    /** Whether {@link #expireAheadOfOrder} may have something to do. */
    boolean hasOverdue() {
        return state.expiries.isDue(timedUpToMicros);
    }

    /** Whether a deadline may have passed that the clock has not reached: the order's own, or that of one that it could meet. */
    boolean isInDoubt(Request order) {
        long doubt = context.doubtMicros();
        if (doubt == 0) {
            return false;
        }
        long latest = context.micros() + doubt;
        long validUntil = order.validUntil();
        long expiresAt = order.expiresAt();
        return state.expiries.isDue(latest)
                || (validUntil != 0 && validUntil < latest)
                || (expiresAt > context.micros() && expiresAt <= latest);
    }

    /** Has {@link #expireAheadOfOrder} look after an order that its shard will not end by itself. */
    void time(Request order) {
        order.expiresByTimer = true;
        timedUpToMicros = Math.max(timedUpToMicros, order.expiresAt());
    }

    /** Ends the expired orders that a shard would still match. Returns false if some are left for a later turn. */
    boolean expireAheadOfOrder() {
        if (!hasOverdue()) {
            return true;
        }
        long upTo = Math.min(timedUpToMicros, context.micros());
        for (; earlyLeftInTurn > 0 && state.expiries.isDue(upTo); earlyLeftInTurn--) {
            expireFirst();
        }
        return !state.expiries.isDue(upTo);
    }

    private void expireFirst() {
        int order = firstToExpire();
        if (state.owns(state.orders.account(order))) {
            recorder.accept(removalOf(order, Removal.EXPIRY_TIMER), order);
        } else {
            StrayOrders.forget(state, recorder, order);
        }
    }

    private int firstToExpire() {
        return state.orders.find(state.expiries.firstKeyA(), state.expiries.firstKeyB());
    }

    private void noteSent(int[] orders) {
        if (orders.length <= MANY_ORDERS) {
            return;
        }
        int[] counts = new int[state.listing().shards()];
        for (int order : orders) {
            counts[state.pairOf(order).shard()]++;
        }
        for (int shard = 0; shard < counts.length; shard++) {
            if (counts[shard] > 0) {
                windowFor(orders.length).add(shard, counts[shard]);
            }
        }
    }

    private WorkWindow windowFor(int orders) {
        return orders <= VERY_MANY_ORDERS ? many : veryMany;
    }

    /** Nothing waits for a dead shard. */
    private boolean isAnswered(int shard, long ticket) {
        return state.lanes.answered(shard) >= ticket || !context.isShardLive(shard);
    }

    private Request removalOf(int order, Removal why) {
        return removal.remove(
                state.orders.account(order), state.orders.pair(order), state.orders.clientOrderId(order), why);
    }
}
