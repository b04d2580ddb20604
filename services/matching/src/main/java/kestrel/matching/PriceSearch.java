package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Side;
import kestrel.protocol.market.Indication;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Finds the price of an uncross, in steps, so that a book with a million prices holds nobody up. The book must not change
 * meanwhile.
 *
 * <p>It pairs levels off from the best bid and ask inwards. The ticks that trade the most then lie between the last two
 * that traded, and the imbalance among those depends only on the levels just behind.
 */
final class PriceSearch {
    // For each side: the first level with lots left, how many of its lots are used, and the last price that traded.
    private static final int LEVEL = 0;
    private static final int USED = 1;
    private static final int LAST_PRICE = 2;
    private static final int VOLUME = 3;
    private static final int FIELDS = 4;

    private static final int BIDS = Side.BUY.ordinal();
    private static final int ASKS = Side.SELL.ordinal();

    private final Levels levels;
    private final LongArray sides;

    PriceSearch(Memory memory, Levels levels) {
        this.levels = levels;
        sides = memory.newArray(FIELDS);
    }

    void start(int pair) {
        for (Side side : Side.values()) {
            sides.set(side.ordinal(), LEVEL, levels.best(Levels.ladder(pair, side)));
            sides.set(side.ordinal(), USED, 0);
            sides.set(side.ordinal(), VOLUME, 0);
        }
    }

    /** Uses up one level or two. Returns false if none crosses any more. */
    boolean step() {
        if (level(BIDS) == NONE || level(ASKS) == NONE || levels.price(level(BIDS)) < levels.price(level(ASKS))) {
            return false;
        }
        long lots = Math.min(left(BIDS), left(ASKS));
        use(BIDS, lots);
        use(ASKS, lots);
        return true;
    }

    /**
     * After the last step. The ticks that tie are always neighbours, so only one is nearest to the reference.
     *
     * @param reference zero if there is none
     */
    Indication result(long reference) {
        long volume = sides.get(BIDS, VOLUME);
        if (volume == 0) {
            return Indication.NONE;
        }
        int bid = level(BIDS);
        int ask = level(ASKS);
        long low = sides.get(ASKS, LAST_PRICE);
        long high = sides.get(BIDS, LAST_PRICE);
        long spareBid = bid != NONE && levels.price(bid) >= low ? left(BIDS) : 0;
        long spareAsk = ask != NONE && levels.price(ask) <= high ? left(ASKS) : 0;
        long balancedLow = above(bid, low);
        long balancedHigh = below(ask, high);
        if (balancedLow <= balancedHigh && !isAt(bid, high) && !isAt(ask, low)) {
            return new Indication(choose(balancedLow, balancedHigh, reference), volume, 0);
        }
        // Every tick leaves the first spare level of one side over, and perhaps those behind it.
        boolean bidsOver = spareBid != 0 && (spareAsk == 0 || spareBid <= spareAsk);
        boolean asksOver = spareAsk != 0 && (spareBid == 0 || spareAsk <= spareBid);
        long price = choose(
                bidsOver ? above(levels.after(bid), low) : levels.price(ask),
                asksOver ? below(levels.after(ask), high) : levels.price(bid),
                reference);
        return new Indication(price, volume, bidsOver && price <= levels.price(bid) ? spareBid : -spareAsk);
    }

    private static long choose(long low, long high, long reference) {
        return reference == 0 ? low + (high - low) / 2 : Math.clamp(reference, low, high);
    }

    /** The lowest tick from {@code low} up that a level of bids does not reach. */
    private long above(int bid, long low) {
        return bid == NONE ? low : Math.max(low - 1, levels.price(bid)) + 1;
    }

    private long below(int ask, long high) {
        return ask == NONE ? high : Math.min(high, levels.price(ask) - 1);
    }

    private boolean isAt(int level, long price) {
        return level != NONE && levels.price(level) == price;
    }

    private void use(int side, long lots) {
        int level = level(side);
        sides.set(side, LAST_PRICE, levels.price(level));
        sides.add(side, VOLUME, lots);
        if (sides.add(side, USED, lots) == levels.lots(level)) {
            sides.set(side, LEVEL, levels.after(level));
            sides.set(side, USED, 0);
        }
    }

    private int level(int side) {
        return (int) sides.get(side, LEVEL);
    }

    private long left(int side) {
        return levels.lots(level(side)) - sides.get(side, USED);
    }
}
