package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.Deadlines;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The stops that have yet to enter their books. Each is in one of its pair's three heaps: the buys and the sells, by stop price and
 * then age, or the queue of those that a trade has triggered. A stop is named by its slot.
 */
final class WaitingStops {
    private static final int PAIR = 0;
    /** A side's ordinal, or {@link #QUEUE}. */
    private static final int HEAP = 1;

    private static final int QUEUE = 2;

    private final RecordTable stops;
    private final StoredRequests terms;
    private final OwnOrders heaps;
    private final Deadlines expiries;

    WaitingStops(Memory memory, Deadlines expiries) {
        this.expiries = expiries;
        stops = memory.newTable(HEAP + 1);
        terms = new StoredRequests(memory);
        heaps = new OwnOrders(memory);
    }

    int size() {
        return stops.size();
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
        if (Traits.has(Traits.of(order), Traits.EXPIRES)) {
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
        expiries.remove(account(stop), clientOrderId(stop));
        stops.remove(stop);
    }

    /** Whether a trade at the price triggers such a stop. */
    static boolean isReached(Request order, long price) {
        return rank(order.side, order.stopPrice()) <= rank(order.side, price);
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
