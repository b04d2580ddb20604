package kestrel.funds.quotes;

import java.util.function.Consumer;
import kestrel.protocol.Ladder;
import kestrel.protocol.LevelList;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The money and the levels of each ladder that stands or is on its way, by account and pair. A ladder is one row, so a new quote
 * costs a lookup and a run of stores, however many levels it moves. The readers take NONE too.
 */
public final class Ladders {
    /** How many orders a ladder counts as toward the venue's capacity. It is the most, so no later quote can lack room. */
    public static final int PLACES = 2 * Ladder.MAX_LEVELS;

    private static final int QUOTES_IN_FLIGHT = 0;

    // Each of these has the bids' word and then the asks'.
    /** The units that are locked. */
    private static final int HELD = 1;
    /** What the last accepted quote needs, or zero once the ladder is being pulled. */
    private static final int ASKED = 3;

    private static final int COUNT = 5;

    /** The levels that the shard last confirmed, in its order. One that has filled stays until the next change. */
    private static final int LEVELS = 7;

    private static final int QUOTE_ID = 0;
    private static final int PRICE = 1;
    private static final int TOTAL = 2;
    private static final int FILLED = 3;
    private static final int FILLED_VALUE = 4;
    private static final int LEVEL_WORDS = 5;

    @FunctionalInterface
    public interface Picked {
        /** The side has so many {@code levels}, with any that have filled since its last change. */
        void accept(int pair, Side side, long price, long openLots, int levels);
    }

    private final RecordTable rows;

    public Ladders(Memory memory) {
        rows = memory.newTable(LEVELS + PLACES * LEVEL_WORDS);
    }

    public int size() {
        return rows.size();
    }

    public int slotLimit() {
        return rows.slotLimit();
    }

    public int find(long account, int pair) {
        return rows.find(account, pair);
    }

    public int add(long account, int pair) {
        return rows.insert(account, pair);
    }

    public void remove(int ladder) {
        rows.remove(ladder);
    }

    public long quotesInFlight(int ladder) {
        return rows.get(ladder, QUOTES_IN_FLIGHT);
    }

    public void addInFlight(int ladder, int quotes) {
        Invariant.check(rows.add(ladder, QUOTES_IN_FLIGHT, quotes) >= 0, "a quote that ends was in flight");
    }

    public void hold(int ladder, Side side, long units) {
        Invariant.check(rows.add(ladder, HELD + side.ordinal(), units) >= 0, "a ladder's lock pays for its levels");
    }

    public void ask(int ladder, Side side, long units) {
        rows.set(ladder, ASKED + side.ordinal(), units);
    }

    /** What a side will have locked when the next quote gets there, unless the shard knows of more than funds does. */
    public long expectedLock(int ladder, Side side) {
        return Math.min(rows.get(ladder, ASKED + side.ordinal()), rows.get(ladder, HELD + side.ordinal()));
    }

    /** Whether nothing has been sent to pull it since its last quote. */
    public boolean mayStand(int ladder) {
        return rows.get(ladder, ASKED) != 0 || rows.get(ladder, ASKED + 1) != 0;
    }

    /** Every level holds a lock. */
    public boolean isOver(int ladder) {
        return quotesInFlight(ladder) == 0 && rows.get(ladder, HELD) == 0 && rows.get(ladder, HELD + 1) == 0;
    }

    public void setLevels(int ladder, LevelList standing) {
        rows.set(ladder, COUNT, 0);
        rows.set(ladder, COUNT + 1, 0);
        standing.rewind();
        for (int at = LEVELS; standing.next(); at += LEVEL_WORDS) {
            Invariant.check(
                    rows.add(ladder, COUNT + standing.side.ordinal(), 1) <= Ladder.MAX_LEVELS, "a side's levels fit");
            rows.set(ladder, at + QUOTE_ID, standing.quoteId);
            rows.set(ladder, at + PRICE, standing.price);
            rows.set(ladder, at + TOTAL, standing.total);
            rows.set(ladder, at + FILLED, standing.filled);
            rows.set(ladder, at + FILLED_VALUE, standing.filledValue);
        }
    }

    public void fill(int ladder, Side side, long levelPrice, long price, long lots) {
        int at = start(ladder, side);
        while (at < end(ladder, side) && rows.get(ladder, at + PRICE) != levelPrice) {
            at += LEVEL_WORDS;
        }
        Invariant.check(at < end(ladder, side), "a level that trades stands");
        rows.add(ladder, at + FILLED, lots);
        rows.set(ladder, at + FILLED_VALUE, OrderState.addValue(rows.get(ladder, at + FILLED_VALUE), price, lots));
    }

    public void forEachLevel(int ladder, Consumer<OpenOrder> action) {
        for (Side side : Side.values()) {
            for (int at = start(ladder, side); at < end(ladder, side); at += LEVEL_WORDS) {
                OrderState state = new OrderState(
                        "",
                        rows.get(ladder, at + PRICE),
                        rows.get(ladder, at + TOTAL),
                        rows.get(ladder, at + FILLED),
                        rows.get(ladder, at + FILLED_VALUE));
                if (state.filled() < state.total()) {
                    action.accept(new OpenOrder(
                            rows.keyA(ladder),
                            rows.get(ladder, at + QUOTE_ID),
                            (int) rows.keyB(ladder),
                            side,
                            state,
                            0,
                            0,
                            true));
                }
            }
        }
    }

    /** Gives one level of each side, which the number chooses, unless that has filled. The slot need not be in use. */
    public void pickLevels(int ladder, long number, Picked action) {
        for (Side side : Side.values()) {
            int levels = (int) rows.get(ladder, COUNT + side.ordinal());
            int at = start(ladder, side) + Math.floorMod(number, Math.max(1, levels)) * LEVEL_WORDS;
            long open = levels == 0 ? 0 : rows.get(ladder, at + TOTAL) - rows.get(ladder, at + FILLED);
            if (open > 0) {
                action.accept((int) rows.keyB(ladder), side, rows.get(ladder, at + PRICE), open, levels);
            }
        }
    }

    private int start(int ladder, Side side) {
        return side == Side.BUY ? LEVELS : end(ladder, Side.BUY);
    }

    private int end(int ladder, Side side) {
        return start(ladder, side) + (int) rows.get(ladder, COUNT + side.ordinal()) * LEVEL_WORDS;
    }
}
