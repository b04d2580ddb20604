package kestrel.funds.shares;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import kestrel.funds.Waiters;
import kestrel.funds.orders.OrderConditions;
import kestrel.funds.orders.Orders;
import kestrel.funds.quotes.Ladders;
import kestrel.protocol.Conditions;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * Estimates how many resting orders a taker would meet. Funds keeps no books, since every order would pay for them. It
 * looks at evenly spaced slots of its table of orders a few times a second, and lets each order stand for those between. Of evenly
 * spaced ladders, one level stands for each side's.
 */
final class DepthSample {
    private static final int SAMPLES = 1024;
    private static final long KEEP_NANOS = 200_000_000;

    /**
     * @param rank rises as the price gets worse for a taker
     * @param weight how many it stands for
     */
    private record Sample(int book, long rank, long lots, long weight) implements Comparable<Sample> {
        @Override
        public int compareTo(Sample other) {
            int order = book != other.book ? Integer.compare(book, other.book) : Long.compare(rank, other.rank);
            return order != 0 ? order : Long.compare(lots, other.lots);
        }
    }

    private final Orders orders;
    private final Ladders ladders;
    private final OrderConditions conditions;
    private final Waiters clock;
    private final List<Sample> samples = new ArrayList<>();
    /** For each side of each pair, where its samples start and the rank of the first. */
    private int[] starts = {};

    private long[] bestRanks = {};
    /** For each sample, and for the end, what the samples before it stand for. */
    private long[] weightsBefore = {};

    private long margin;
    private long staleNanos;

    DepthSample(Orders orders, Ladders ladders, OrderConditions conditions, Waiters clock) {
        this.conditions = conditions;
        this.ladders = ladders;
        this.orders = orders;
        this.clock = clock;
    }

    /** A book may hold this many orders without any being seen. */
    long margin() {
        return margin;
    }

    /** For an order, or a replace whose side is set. */
    boolean crosses(Request taker) {
        if (clock.hasPassed(staleNanos)) {
            take();
        }
        int book = bookOf(taker);
        return book < bestRanks.length && bestRanks[book] <= worstRank(taker);
    }

    /** It stops counting at {@code most}. */
    long ordersMetBy(Request taker, Pair pair, long most) {

        if (!crosses(taker)) {
            return 0;
        }
        int book = bookOf(taker);
        long limit = worstRank(taker);
        long met = 0;
        // An ask's rank is its price.
        long lotsLeft = taker.isByAmount()
                ? taker.maxSpend / pair.tickLotUnits() / Math.max(1, bestRanks[book])
                : taker.quantity;
        for (int i = starts[book]; i < samples.size() && met < most; i++) {
            Sample sample = samples.get(i);
            if (sample.book != book || sample.rank > limit) {
                break;
            }
            long whole = Math.min(sample.weight, lotsLeft / sample.lots);
            met += whole;
            lotsLeft -= whole * sample.lots;
            if (whole < sample.weight) {
                break;
            }
        }
        return Math.min(met, most);
    }

    /** Whatever its quantity. For one that {@link #crosses}. */
    long ordersWithinPriceOf(Request taker) {
        int book = bookOf(taker);
        // No sample has so many lots, so this gives the place after the last that is within the price.
        int end = -1 - Collections.binarySearch(samples, new Sample(book, worstRank(taker), Long.MAX_VALUE, 0));
        return weightsBefore[end] - weightsBefore[starts[book]];
    }

    /** The side of its pair that it takes from. */
    static int bookOf(Request taker) {
        return book(taker.pair, taker.side.opposite());
    }

    private void take() {
        staleNanos = clock.now() + KEEP_NANOS;
        samples.clear();
        margin = 2 * (sampleOrders() + sampleLevels());
        samples.sort(null);
        weightsBefore = new long[samples.size() + 1];
        for (int i = 0; i < samples.size(); i++) {
            weightsBefore[i + 1] = weightsBefore[i] + samples.get(i).weight;
        }
        int books = samples.isEmpty() ? 0 : samples.getLast().book + 1;
        starts = new int[books];
        bestRanks = new long[books];
        Arrays.fill(bestRanks, Long.MAX_VALUE);
        for (int i = samples.size() - 1; i >= 0; i--) {
            starts[samples.get(i).book] = i;
            bestRanks[samples.get(i).book] = samples.get(i).rank;
        }
    }

    /** Returns the most that a sample stands for. */
    private long sampleOrders() {
        int spacing = Math.ceilDiv(orders.slotLimit(), SAMPLES);
        for (int slot = firstSlot(spacing); slot < orders.slotLimit(); slot += spacing) {
            if (orders.inUse(slot) && orders.canRest(slot) && !orders.isLadder(slot)) {
                sampleOrder(slot, spacing);
            }
        }
        return spacing;
    }

    /** Each part of an iceberg is a trade of its own. */
    private void sampleOrder(int slot, long weight) {
        Conditions terms = conditions.of(slot);
        long open = Math.max(1, orders.openLots(slot));
        long part = terms.displayLots() == 0 ? open : Math.min(open, terms.displayLots());
        if (!terms.waits()) {
            add(orders.pair(slot), orders.side(slot), orders.price(slot), part, weight * Math.ceilDiv(open, part));
        }
    }

    /** Returns the same. */
    private long sampleLevels() {
        int spacing = Math.ceilDiv(ladders.slotLimit(), SAMPLES / 2);
        for (int slot = firstSlot(spacing); slot < ladders.slotLimit(); slot += spacing) {
            ladders.pickLevels(
                    slot,
                    clock.now() + slot / spacing,
                    (pair, side, price, lots, levels) -> add(pair, side, price, lots, (long) spacing * levels));
        }
        return ladders.size() == 0 ? 0 : (long) spacing * Ladder.MAX_LEVELS;
    }

    /** The clock's nanoseconds choose the slots, so that no client can place its orders between them. */
    private int firstSlot(int spacing) {
        return 1 + (int) (clock.now() % spacing);
    }

    private void add(int pair, Side side, long price, long lots, long weight) {
        samples.add(new Sample(book(pair, side), rank(side, price), Math.clamp(lots, 1, Long.MAX_VALUE - 1), weight));
    }

    private static long worstRank(Request taker) {
        return taker.market ? Long.MAX_VALUE - 1 : rank(taker.side.opposite(), taker.price);
    }

    private static int book(int pair, Side side) {
        return 2 * pair + side.ordinal();
    }

    private static long rank(Side makers, long price) {
        return makers == Side.BUY ? -price : price;
    }
}
