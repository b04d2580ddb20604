package kestrel.checker;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The checker's model of one pair's stop orders: those that wait, and the queue of those that trades have triggered.
 */
final class Stops {
    private record Name(long account, long id) {}

    private final Pair pair;
    private final Workspace workspace;
    private final Map<Name, Stop> open = new LinkedHashMap<>();
    private final NavigableSet<Stop> buys =
            new TreeSet<>(Comparator.<Stop>comparingLong(stop -> stop.stopPrice).thenComparingLong(stop -> stop.age));
    private final NavigableSet<Stop> sells = new TreeSet<>(
            Comparator.<Stop>comparingLong(stop -> -stop.stopPrice).thenComparingLong(stop -> stop.age));
    private final SequencedSet<Stop> queue = new LinkedHashSet<>();
    private final Map<Name, Oco> ocos = new HashMap<>();
    private final Set<Stop> trailing = new LinkedHashSet<>();
    private long ages;

    Stops(Pair pair, Workspace workspace) {
        this.pair = pair;
        this.workspace = workspace;
    }

    /** The trade's price is zero before the pair's first. */
    static boolean isReached(Side side, long stopPrice, long tradePrice) {
        return tradePrice != 0 && (side == Side.BUY ? tradePrice >= stopPrice : tradePrice <= stopPrice);
    }

    @Nullable
    Stop find(long account, long id) {
        return open.isEmpty() ? null : open.get(new Name(account, id));
    }

    /** Null unless the open order came as one. */
    @Nullable
    Oco findOco(long account, long id) {
        return ocos.isEmpty() ? null : ocos.get(new Name(account, id));
    }

    void addOco(Request order) {
        Oco oco = new Oco(order);
        oco.stop = new Stop(order);
        ocos.put(new Name(order.account, order.id), oco);
        add(oco.stop);
    }

    /** For any order. One way's end is the other's too. */
    void onEnded(long account, long id) {
        Oco oco = ocos.isEmpty() ? null : ocos.remove(new Name(account, id));
        if (oco != null && oco.stop != null) {
            remove(oco.stop);
        }
    }

    /** What an order needs that rests on these terms. */
    long lock(long account, long id, Side side, long price, long lots, long filledValue) {
        Oco oco = findOco(account, id);
        return oco == null ? Money.lock(pair, side, price, lots) : oco.lock(pair, side, price, lots, filledValue);
    }

    Collection<Stop> all() {
        return open.values();
    }

    /** One that may expire can free its lock at any moment, so the sweep waits while it does. */
    void add(Stop stop) {
        stop.age = ++ages;
        open.put(new Name(stop.account, stop.id), stop);
        waiting(stop.side).add(stop);
        if (stop.trails()) {
            trailing.add(stop);
        }
        if (stop.origin.expiresAt != 0) {
            workspace.hold(stop.origin.sentTick);
        }
    }

    void remove(Stop stop) {
        open.remove(new Name(stop.account, stop.id));
        waiting(stop.side).remove(stop);
        trailing.remove(stop);
        if (queue.remove(stop)) {
            workspace.release(stop.possibleTick);
        }
        if (stop.origin.expiresAt != 0) {
            workspace.release(stop.origin.sentTick);
        }
    }

    void traded(long price, Request cause) {
        if (!trailing.isEmpty()) {
            follow(price);
        }
        queueReached(buys, price, cause);
        queueReached(sells, price, cause);
    }

    boolean isNext(Stop stop) {
        return !queue.isEmpty() && queue.getFirst().equals(stop);
    }

    /** For a pair that trades, before anything that must wait for the queue. */
    void requireAllEntered() {
        while (!queue.isEmpty()) {
            Stop stop = queue.removeFirst();
            workspace.release(stop.possibleTick);
            workspace.violation(Promise.STOPS, pair.id(), stop + " was triggered, but did not enter in its turn");
        }
    }

    private void follow(long price) {
        for (Stop stop : trailing) {
            if (stop.isBetter(price)) {
                waiting(stop.side).remove(stop);
                stop.trailFrom(price);
                waiting(stop.side).add(stop);
            }
        }
    }

    private void queueReached(NavigableSet<Stop> waiting, long price, Request cause) {
        while (!waiting.isEmpty() && isReached(waiting.first().side, waiting.first().stopPrice, price)) {
            Stop stop = waiting.removeFirst();
            trailing.remove(stop);
            stop.possibleTick = Math.max(cause.sentTick, stop.origin.sentTick);
            stop.possibleMicros = cause.sentMicros;
            workspace.hold(stop.possibleTick);
            queue.add(stop);
        }
    }

    private NavigableSet<Stop> waiting(Side side) {
        return side == Side.BUY ? buys : sells;
    }
}
