package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.Deadlines;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The stops that have yet to enter their books, and the {@code oco}s that have yet to enter again. Each is in one of its pair's three heaps: the buys and the sells, by stop price and
 * then age, or the queue of those that a trade has triggered. A stop is named by its slot.
 */
final class WaitingStops {
    private static final int PAIR = 0;
    /** A side's ordinal, or {@link #QUEUE}. */
    private static final int HEAP = 1;

    /** If set, the order is on its book, and only its conditions and options count here. {@link Extras} has its expiry time. */
    private static final int IS_OCO = 2;

    private static final int QUEUE = 2;

    private final RecordTable stops;
    private final StoredRequests terms;
    private final OwnOrders heaps;
    private final Deadlines expiries;
    private final LongArray ocoCount;
    private final Request scratch = new Request();

    WaitingStops(Memory memory, Deadlines expiries) {
        this.expiries = expiries;
        stops = memory.newTable(IS_OCO + 1);
        ocoCount = memory.newArray();
        terms = new StoredRequests(memory);
        heaps = new OwnOrders(memory);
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
        add(scratch.with(conditions));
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

    void add(Request order) {
        int stop = stops.insert(order.account, order.clientOrderId);
        stops.set(stop, PAIR, order.pair);
        terms.add(stop, order);
        join(stop, order.side.ordinal(), rank(order.side, order.stopPrice()));
        if (order.isOco()) {
            stops.set(stop, IS_OCO, 1);
            ocoCount.add(0, 1);
        } else if (Traits.has(Traits.of(order), Traits.EXPIRES)) {
            expiries.set(order.account, order.clientOrderId, order.expiresAt());
        }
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

    /** Queues the next stop that a trade at the price triggers, and returns whether there was one. */
    boolean queueNext(int pair, long price) {
        return queueNext(pair, Side.BUY, price) || queueNext(pair, Side.SELL, price);
    }

    int firstQueued(int pair) {
        return first(pair, QUEUE);
    }

    /** Any of the pair's, if it has one. */
    int anyOf(int pair) {
        int stop = NONE;
        for (int heap = 0; heap <= QUEUE && stop == NONE; heap++) {
            stop = first(pair, heap);
        }
        return stop;
    }

    private boolean queueNext(int pair, Side side, long price) {
        int stop = first(pair, side.ordinal());
        if (stop == NONE || heaps.rank(stop) > rank(side, price)) {
            return false;
        }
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
        heaps.remove(stop, owner(pair(stop)), (int) stops.get(stop, HEAP));
    }

    /** The pair takes an account's place as the owner of its heaps. */
    private static long owner(int pair) {
        return pair + 1L;
    }

    private static long rank(Side side, long price) {
        return side == Side.BUY ? price : -price;
    }
}
