package kestrel.checker;

/** An order that has yet to enter its book, or the trigger of an {@link Oco}, which has the terms that it was placed with. */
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
    long stopPrice;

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
