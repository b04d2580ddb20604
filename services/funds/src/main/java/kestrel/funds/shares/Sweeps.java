package kestrel.funds.shares;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.protocol.Conditions;
import kestrel.protocol.Intent;
import kestrel.protocol.Request;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Back-pressure on aggressive orders, by the number of resting orders that each could trade with, so that one key
 * cannot swamp the shards with fills. A key's large sweeps have a {@link WorkWindow} of their own, so one account's
 * sweep does not hold up the key's ordinary trading. Small ones that use a book up may fill both.
 */
public final class Sweeps {
    // As a shard caps them.
    private static final long MAX_TRADES = 100_000;
    private static final long MAX_OWN_ORDERS = 1000;

    private static final long LARGE = 16_384;
    /** Takers use the books up, so with fewer orders and levels than this all of them together can do little. */
    private static final int DEEP_VENUE_ORDERS = 1 << 17;

    private final FundsState state;
    private final LeaderContext context;
    private final Waiters waiters;
    private final DepthSample depth;
    private final Long2ObjectHashMap<WorkWindow> small = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<WorkWindow> large = new Long2ObjectHashMap<>();

    public Sweeps(FundsState state, LeaderContext context, Waiters waiters) {
        this.state = state;
        this.context = context;
        this.waiters = waiters;
        depth = new DepthSample(state.orders, state.quotes.ladders, state.conditions, waiters);
    }

    /**
     * Zero if the request is no more work than any other.
     *
     * @param target the order of a replace, whose side is set, or NONE
     */
    public long reach(Request request, int target) {
        boolean targetWaits = target == NONE || state.conditions.waits(target);
        return switch (Intent.of(request, targetWaits)) {
            case WAITS, QUOTES, REMOVES -> 0;
            case TAKES_LOTS, TAKES_BY_AMOUNT -> reachOfTaker(request);
        };
    }

    private long reachOfTaker(Request taker) {
        if (taker.tif == TimeInForce.FOK) {
            return reachOfFok(taker);
        }
        if (state.orderCounts.places() + Conditions.MAX_PARTS * state.conditions.icebergs() < DEEP_VENUE_ORDERS
                || taker.tif == TimeInForce.POST_ONLY
                || !depth.crosses(taker)) {
            return 0;
        }
        if (state.phases.of(taker.pair).collects()) {
            return 0;
        }
        long met = depth.ordersMetBy(taker, state.pair(taker.pair), MAX_TRADES) + ownOrdersPassed(taker);
        return met > 1 ? met : 0;
    }

    public boolean hasRoom(long keyTag, Request taker, long reach) {
        return reach == 0 || window(keyTag, taker, reach).isOpen();
    }

    /** Takers use a book up, so however many are on their way, they meet no more than it holds. A fok may leave it as it was. */
    public void onSent(long keyTag, Request taker, long reach) {
        if (reach > 0) {
            boolean isFok = taker.tif == TimeInForce.FOK;
            window(keyTag, taker, reach)
                    .add(
                            2 * DepthSample.bookOf(taker) + (isFok ? 1 : 0),
                            state.pair(taker.pair).shard(),
                            reach,
                            isFok ? Long.MAX_VALUE : depth.ordersWithinPriceOf(taker));
        }
    }

    /** One that fails leaves the book as it was, so the next can cost as much again, also in a book too small to be seen. */
    private long reachOfFok(Request fok) {
        long met = depth.ordersMetBy(fok, state.pair(fok.pair), MAX_TRADES) + depth.margin();
        return Math.min(fok.quantity, Math.min(met, MAX_TRADES)) + ownOrdersPassed(fok);
    }

    private static long ownOrdersPassed(Request taker) {
        return taker.selfTrade() == SelfTrade.CANCEL_MAKER ? MAX_OWN_ORDERS : 0;
    }

    private WorkWindow window(long keyTag, Request taker, long reach) {
        boolean isSmall = reach < LARGE
                && (taker.tif == TimeInForce.FOK || window(small, keyTag).isOpen());
        return window(isSmall ? small : large, keyTag);
    }

    private WorkWindow window(Long2ObjectHashMap<WorkWindow> windows, long keyTag) {
        WorkWindow window = windows.get(keyTag);
        if (window == null) {
            window = new WorkWindow(state.lanes, context, waiters, MAX_TRADES);
            windows.put(keyTag, window);
        }
        return window;
    }
}
