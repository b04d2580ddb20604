package kestrel.checker;

/**
 * The checker's model of a stop order that has yet to enter its book, or of the trigger of an {@link Oco}, with the
 * terms that it was placed with.
 */
final class Stop {
    final long account;
    final long id;
    final Action action;
    final Side side;
    final boolean isOfOco;
    final Book.Origin origin = new Book.Origin();
    private final long maxSpend;
    long price;
    long quantity;
    /** For one that trails: as it stands. Before the pair's first trade that is out of every trade's reach. */
    long stopPrice;

    long trail;
    long trailBps;

    /** For one that trails: the best trade since it arrived, or the last before. Zero while there is none. */
    long bestPrice;

    /** Rises with each stop that begins to wait. */
    long age;

    /** Whether a replace has reached it, so that funds may have had an older view of it. */
    boolean touched;

    /** Once it is triggered: nothing that it does can show before this tick, or happen before this time. */
    long possibleTick;

    long possibleMicros;

    Stop(Request order) {
        account = order.account;
        id = order.id;
        action = order.action;
        side = order.side;
        isOfOco = order.isOco;
        origin.set(order);
        maxSpend = order.maxSpend;
        price = order.price;
        quantity = order.quantity;
        stopPrice = order.stopPrice;
        trail = order.trail;
        trailBps = order.trailBps;
    }

    boolean trails() {
        return trail != 0 || trailBps != 0;
    }

    /** Whether one that trails must follow a trade at this price. */
    boolean isBetter(long tradePrice) {
        return bestPrice == 0 || (side == Side.SELL ? tradePrice > bestPrice : tradePrice < bestPrice);
    }

    /** The stop price is rounded away from the market. */
    void trailFrom(long tradePrice) {
        bestPrice = tradePrice;
        long share = bestPrice / Money.BPS * trailBps + Math.ceilDiv(bestPrice % Money.BPS * trailBps, Money.BPS);
        long distance = bestPrice == 0 ? Long.MAX_VALUE : trail + share;
        stopPrice = side == Side.SELL
                ? Math.max(0, bestPrice - distance)
                : bestPrice + Math.min(distance, Long.MAX_VALUE - bestPrice);
    }

    /** Reports and lists give none for one that trails. */
    long toldStopPrice() {
        return trails() ? 0 : stopPrice;
    }

    long lock(Pair pair) {
        return lock(pair, price, quantity);
    }

    long lock(Pair pair, long atPrice, long lots) {
        return action == Action.MARKET && side == Side.BUY ? maxSpend : Money.lock(pair, side, atPrice, lots);
    }

    @Override
    public String toString() {
        return "account " + account + " stop " + id + " (" + action + " " + side + " " + quantity + " at " + price
                + ", from " + stopPrice + ")";
    }
}
