package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.Deadlines;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The stops that have yet to enter their books, and the {@code oco}s that have yet to enter again. Each is in one of its pair's three heaps: the buys and the sells, by stop price and
 * then age, or the queue of those that a trade has triggered. One that trails waits in {@link TrailingStops} instead. A stop is named by its slot.
 */
final class WaitingStops {
    private static final int PAIR = 0;
    /** A side's ordinal, {@link #QUEUE}, {@link #RESTING}, or {@link #TRAILING} plus a side's ordinal. */
    private static final int HEAP = 1;

    /** If set, the order is on its book, and only its conditions and options count here. {@link Extras} has its expiry time. */
    private static final int IS_OCO = 2;

    private static final int QUEUE = 2;
    private static final int TRAILING = 3;

    /** A second queue, of the triggered stops whose keys had used up their {@link CascadeShares} when their turn came. */
    private static final int RESTING = 5;

    private final RecordTable stops;
    private final StoredRequests terms;
    private final OwnOrders heaps;
    private final TrailingStops trailing;
    private final Deadlines expiries;
    private final LongArray ocoCount;
    private final Request scratch = new Request();

    WaitingStops(Memory memory, Deadlines expiries) {
        this.expiries = expiries;
        stops = memory.newTable(IS_OCO + 1);
        ocoCount = memory.newArray();
        terms = new StoredRequests(memory);
        heaps = new OwnOrders(memory);
        trailing = new TrailingStops(memory);
    }

    int size() {
        return stops.size();
    }

    /** How many of them are on no book. */
    int offBook() {
        return size() - (int) ocoCount.get(0);
    }

    boolean isOco(int stop) {
        return stops.get(stop, IS_OCO) != 0;
    }

    Conditions conditions(long account, long clientOrderId) {
        return read(find(account, clientOrderId), scratch).conditions();
    }

    /** Gives an {@code oco} new conditions, and has it wait as if it were new. */
    void renew(long account, long clientOrderId, Conditions conditions) {
        int stop = find(account, clientOrderId);
        read(stop, scratch);
        remove(stop);
        addOco(scratch.with(conditions));
    }

    /** The most that it has held, which is also the highest slot. */
    int places() {
        return stops.slotLimit() - 1;
    }

    boolean inUse(int slot) {
        return stops.inUse(slot);
    }

    int find(long account, long clientOrderId) {
        return size() == 0 ? NONE : stops.find(account, clientOrderId);
    }

    long account(int stop) {
        return stops.keyA(stop);
    }

    long clientOrderId(int stop) {
        return stops.keyB(stop);
    }

    int pair(int stop) {
        return (int) stops.get(stop, PAIR);
    }

    /** Its {@code locked} is all that the stop has. */
    Request read(int stop, Request into) {
        return terms.read(stop, into);
    }

    /** @param lastPrice of its pair's last trade, or zero */
    void addStop(Request order, long lastPrice) {
        int stop = insert(order);
        if (order.trails()) {
            stops.set(stop, HEAP, TRAILING + (long) order.side.ordinal());
            long mark = lastPrice == 0 ? TrailingStops.NEVER : rank(order.side, lastPrice);
            trailing.add(stop, Levels.ladder(order.pair, order.side), heaps.nextArrival(), order.conditions(), mark);
        } else {
            join(stop, order.side.ordinal(), rank(order.side, order.stopPrice()));
        }
        if (Traits.has(Traits.of(order), Traits.EXPIRES)) {
            expiries.set(order.account, order.clientOrderId, order.expiresAt());
        }
    }

    void addOco(Request order) {
        int stop = insert(order);
        stops.set(stop, IS_OCO, 1);
        ocoCount.add(0, 1);
        join(stop, order.side.ordinal(), rank(order.side, order.stopPrice()));
    }

    private int insert(Request order) {
        int stop = stops.insert(order.account, order.clientOrderId);
        stops.set(stop, PAIR, order.pair);
        terms.add(stop, order);
        return stop;
    }

    /** It keeps its place. */
    void change(int stop, Request order) {
        terms.remove(stop);
        terms.add(stop, order);
    }

    void remove(int stop) {
        leave(stop);
        terms.remove(stop);
        if (isOco(stop)) {
            ocoCount.add(0, -1);
        } else {
            expiries.remove(account(stop), clientOrderId(stop));
        }
        stops.remove(stop);
    }

    /** Whether a trade at the price triggers such a stop. */
    static boolean isReached(Side side, long stopPrice, long price) {
        return rank(side, stopPrice) <= rank(side, price);
    }

    /** Has trailing stops follow a trade at the price, queues the next stop that it triggers, and returns whether there was one. */
    boolean queueNext(int pair, long price) {
        return queueNext(pair, Side.BUY, price) || queueNext(pair, Side.SELL, price);
    }

    int firstQueued(int pair) {
        return first(pair, QUEUE);
    }

    int firstResting(int pair) {
        return first(pair, RESTING);
    }

    void rest(int queued) {
        leave(queued);
        join(queued, RESTING, 0);
    }

    /** See {@link OrderField#KEY}. */
    long key(int stop) {
        return read(stop, scratch).get(OrderField.KEY);
    }

    /** Any of the pair's, if it has one. */
    int anyOf(int pair) {
        int stop = next(pair, Side.BUY);
        stop = stop != NONE ? stop : next(pair, Side.SELL);
        stop = stop != NONE ? stop : firstQueued(pair);
        return stop != NONE ? stop : firstResting(pair);
    }

    /** The side's stop that a trade would queue first, if it has any. */
    private int next(int pair, Side side) {
        int ladder = Levels.ladder(pair, side);
        int fixed = first(pair, side.ordinal());
        int byRank = fixed == NONE ? 1 : Long.compare(heaps.rank(fixed), trailing.lowestRank(ladder));
        int moving = byRank < 0 ? NONE : trailing.first(ladder);
        return moving == NONE || (byRank == 0 && heaps.arrival(fixed) < trailing.arrival(moving)) ? fixed : moving;
    }

    private boolean queueNext(int pair, Side side, long price) {
        int ladder = Levels.ladder(pair, side);
        long rank = rank(side, price);
        trailing.follow(ladder, rank);
        int fixed = first(pair, side.ordinal());
        boolean reachesTrail = trailing.lowestRank(ladder) <= Math.min(rank, TrailingStops.NEVER - 1);
        if (!reachesTrail && (fixed == NONE || heaps.rank(fixed) > rank)) {
            return false;
        }
        int stop = next(pair, side);
        leave(stop);
        join(stop, QUEUE, 0);
        return true;
    }

    private int first(int pair, int heap) {
        return heaps.best(owner(pair), heap);
    }

    private void join(int stop, int heap, long rank) {
        stops.set(stop, HEAP, heap);
        heaps.add(stop, owner(pair(stop)), heap, rank);
    }

    private void leave(int stop) {
        int heap = (int) stops.get(stop, HEAP);
        if (heap < TRAILING || heap == RESTING) {
            heaps.remove(stop, owner(pair(stop)), heap);
        } else {
            trailing.remove(stop, Levels.ladder(pair(stop), heap == TRAILING ? Side.BUY : Side.SELL));
        }
    }

    /** The pair takes an account's place as the owner of its heaps. */
    private static long owner(int pair) {
        return pair + 1L;
    }

    private static long rank(Side side, long price) {
        return side == Side.BUY ? price : -price;
    }
}
