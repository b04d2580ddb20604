package kestrel.checker;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The checker's own order book for one pair, in price and time priority. It shares no code with the venue's. An order
 * is a row of a {@link Table}.
 */
final class Book {
    private static final int PRICE = 0;
    private static final int TOTAL = 1;
    private static final int OPEN = 2;
    private static final int NEIGHBOURS = 3;
    private static final int FLAGS = 4;
    private static final int SENT_TICK = 5;
    private static final int EXPIRES_AT = 6;
    private static final int LAST_SEND = 7;
    private static final int ARRIVAL = 8;
    private static final int FILLED_VALUE = 9;
    private static final int SELLS = 1;
    private static final int POST_ONLY = 2;
    private static final int TOUCHED = 4;

    // Above the flags: the order's self-trade choice, then its place among the pair's sends.
    private static final int SELF_TRADE_SHIFT = 3;
    private static final int FIRST_SEND_SHIFT = 5;
    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();

    /** One side's price levels, worst first, so that the busy end is the cheap one to change. */
    private static final class Levels {
        long[] ranks = new long[16];
        /** Each level's oldest order; a level's orders form a ring. */
        int[] oldest = new int[16];

        int size;
    }

    /** Whether a sweep may trade at a price, if its first trade is at another. That is zero for the first trade itself. */
    interface Reach {
        boolean includes(long price, long sweptFrom);
    }

    /** The owner is an account, or the complement of a firm. */
    private record Place(long owner, Side side, long rank, long arrival) {
        static final Comparator<Place> BY_PRIORITY = Comparator.comparingLong(Place::owner)
                .thenComparing(Place::side)
                .thenComparingLong(place -> -place.rank)
                .thenComparingLong(Place::arrival);
    }

    /** What an order keeps through its replaces. */
    static final class Origin {
        SelfTrade selfTrade = SelfTrade.CANCEL_TAKER;
        long firstSend;
        long lastSend;
        long sentTick;
        long expiresAt;
        OrderTerms terms = OrderTerms.NONE;

        /** Zero unless it is an iceberg. */
        long displayLots;

        /** Ticks times lots, over all its fills. */
        long filledValue;

        void set(Origin other) {
            displayLots = other.displayLots;
            filledValue = other.filledValue;
            selfTrade = other.selfTrade;
            firstSend = other.firstSend;
            lastSend = other.lastSend;
            sentTick = other.sentTick;
            expiresAt = other.expiresAt;
            terms = other.terms;
        }

        void set(Request order) {
            displayLots = order.displayLots;
            filledValue = 0;
            terms = order.terms;
            selfTrade = order.selfTrade;
            firstSend = order.firstSend;
            lastSend = order.lastSend;
            sentTick = order.sentTick;
            expiresAt = order.expiresAt;
        }
    }

    private final Table orders = new Table(FILLED_VALUE + 1);
    private final Levels bids = new Levels();
    private final Levels asks = new Levels();
    /** By row, of the orders that have any. */
    private final Int2ObjectHashMap<OrderTerms> terms = new Int2ObjectHashMap<>();

    private record Iceberg(long displayLots, long shown) {}

    /** What an iceberg would have left after the part that a {@code fok} has counted. */
    private record Hidden(int order, long lots) {}

    private final Int2ObjectHashMap<Iceberg> icebergs = new Int2ObjectHashMap<>();

    private long arrivals;

    /** Kept only during an auction, where an order meets its account's own orders however deep they lie. */
    private @Nullable TreeMap<Place, Integer> byAccount;

    static boolean within(Side taker, long limit, long price) {
        return taker == Side.BUY ? price <= limit : price >= limit;
    }

    int find(long account, long id) {
        return id < 0 ? Table.NONE : orders.find(account, id);
    }

    /** The first order that a taker on this side meets. */
    int bestFor(Side taker) {
        Levels levels = taker == Side.BUY ? asks : bids;
        return levels.size == 0 ? Table.NONE : levels.oldest[levels.size - 1];
    }

    /** The first of its own orders that a taker on this side would meet. */
    int bestOwnFor(long account, long firm, Side taker) {
        int own = bestOf(account, taker);
        int firms = firm == 0 ? Table.NONE : bestOf(~firm, taker);
        if (own == Table.NONE || firms == Table.NONE) {
            return own == Table.NONE ? firms : own;
        }
        return rank(own) > rank(firms) || (rank(own) == rank(firms) && isEarlier(own, firms)) ? own : firms;
    }

    /** For the self-trade rule. */
    boolean isOwn(int order, long account, long firm) {
        return account(order) == account || (firm != 0 && terms(order).firm() == firm);
    }

    OrderTerms terms(int order) {
        return terms.isEmpty() ? OrderTerms.NONE : terms.getOrDefault(order, OrderTerms.NONE);
    }

    private int bestOf(long owner, Side taker) {
        if (byAccount == null) {
            TreeMap<Place, Integer> all = new TreeMap<>(Place.BY_PRIORITY);
            forEach(order -> places(order).forEach(place -> all.put(place, order)));
            byAccount = all;
        }
        Side side = taker == Side.BUY ? Side.SELL : Side.BUY;
        var best = byAccount.ceilingEntry(new Place(owner, side, Long.MAX_VALUE, 0));
        return best != null && best.getKey().owner == owner && best.getKey().side == side
                ? best.getValue()
                : Table.NONE;
    }

    void endAuction() {
        byAccount = null;
    }

    /** Whether the order took its place before the other. */
    boolean isEarlier(int order, int other) {
        return orders.get(order, ARRIVAL) < orders.get(other, ARRIVAL);
    }

    /**
     * How a {@code fok} ends. It counts what is within its limit, before any order of its own unless it cancels those. If
     * the whole side holds too little, it is not fillable whatever work it would take to find that out.
     */
    Outcome foresee(long account, Side taker, long limit, long quantity, Origin origin, int piece, Reach reach) {
        boolean cancelsOwn = origin.selfTrade == SelfTrade.CANCEL_MAKER;
        Levels levels = taker == Side.BUY ? asks : bids;
        Work work = new Work();
        long wanted = quantity;
        long sweptFrom = 0;
        ArrayDeque<Hidden> behind = new ArrayDeque<>();
        for (int level = levels.size - 1; level >= 0; level--) {
            int order = levels.oldest[level];
            do {
                boolean own = isOwn(order, account, origin.terms.firm());
                if (!within(taker, limit, price(order))
                        || (own ? !cancelsOwn : !reach.includes(price(order), sweptFrom))) {
                    return Outcome.NOT_FILLABLE;
                }
                if ((work.met() >= piece && eitherExpires(origin, order)) || !work.allows(own)) {
                    return holds(levels, quantity) ? Outcome.WORK_LIMIT : Outcome.NOT_FILLABLE;
                }
                sweptFrom = own || sweptFrom != 0 ? sweptFrom : price(order);
                wanted -= own ? 0 : countPart(new Hidden(order, tradable(order)), shown(order), behind);
                if (wanted <= 0) {
                    return Outcome.FILLED;
                }
                order = next(order);
            } while (order != levels.oldest[level]);
            for (Hidden next; (next = behind.poll()) != null; ) {
                if ((work.met() >= piece && eitherExpires(origin, next.order)) || !work.allows(false)) {
                    return holds(levels, quantity) ? Outcome.WORK_LIMIT : Outcome.NOT_FILLABLE;
                }
                wanted -= countPart(next, displayLots(next.order), behind);
                if (wanted <= 0) {
                    return Outcome.FILLED;
                }
            }
        }
        return Outcome.NOT_FILLABLE;
    }

    boolean eitherExpires(Origin taker, int maker) {
        return taker.expiresAt != 0 || expiresAt(maker) != 0;
    }

    /** Returns the lots of one part, and puts the rest at the back. */
    private static long countPart(Hidden all, long part, ArrayDeque<Hidden> behind) {
        if (all.lots > part) {
            behind.add(new Hidden(all.order, all.lots - part));
        }
        return Math.min(all.lots, part);
    }

    long displayLots(int order) {
        Iceberg iceberg = icebergs.get(order);
        return iceberg == null ? 0 : iceberg.displayLots;
    }

    /** A replace that lowers the total takes from the hidden part first. */
    long shown(int order) {
        Iceberg iceberg = icebergs.get(order);
        return iceberg == null ? open(order) : Math.min(iceberg.shown, open(order));
    }

    /** A fill takes from the shown part first. */
    void useShown(int order, long lots) {
        Iceberg iceberg = icebergs.get(order);
        if (iceberg != null) {
            icebergs.put(order, new Iceberg(iceberg.displayLots, Math.max(0, iceberg.shown - lots)));
        }
    }

    /** For the first order of its side. If its shown part has traded, the next goes to the back of its price. */
    void showNextPartIfDue(int order) {
        if (shown(order) == 0) {
            icebergs.put(order, new Iceberg(displayLots(order), displayLots(order)));
            Levels levels = levelsOf(order);
            levels.oldest[levels.size - 1] = next(order);
            orders.set(order, ARRIVAL, ++arrivals);
        }
    }

    private boolean holds(Levels levels, long quantity) {
        long wanted = quantity;
        for (int level = 0; level < levels.size && wanted > 0; level++) {
            int order = levels.oldest[level];
            do {
                wanted -= open(order);
                order = next(order);
            } while (order != levels.oldest[level] && wanted > 0);
        }
        return wanted <= 0;
    }

    int add(long account, long id, Side side, boolean postOnly, long price, long quantity, Origin origin) {
        int order = orders.add(account, id);
        orders.set(order, PRICE, price);
        orders.set(order, TOTAL, quantity);
        orders.set(order, OPEN, quantity);
        orders.set(
                order,
                FLAGS,
                (side == Side.SELL ? SELLS : 0)
                        | (postOnly ? POST_ONLY : 0)
                        | (long) origin.selfTrade.ordinal() << SELF_TRADE_SHIFT
                        | origin.firstSend << FIRST_SEND_SHIFT);
        orders.set(order, LAST_SEND, origin.lastSend);
        orders.set(order, SENT_TICK, origin.sentTick);
        orders.set(order, EXPIRES_AT, origin.expiresAt);
        orders.set(order, ARRIVAL, ++arrivals);
        orders.set(order, FILLED_VALUE, origin.filledValue);
        if (origin.displayLots != 0) {
            icebergs.put(order, new Iceberg(origin.displayLots, origin.displayLots));
        }
        if (!origin.terms.equals(OrderTerms.NONE)) {
            terms.put(order, origin.terms);
        }
        if (byAccount != null) {
            for (Place place : places(order)) {
                byAccount.put(place, order);
            }
        }
        Levels levels = levelsOf(order);
        int level = Arrays.binarySearch(levels.ranks, 0, levels.size, rank(order));
        if (level < 0) {
            openLevel(levels, -level - 1, order);
        } else {
            int oldest = levels.oldest[level];
            join(previous(oldest), order);
            join(order, oldest);
        }
        return order;
    }

    /** All the levels of a quote are filed under its negated id, so that {@link #find} meets none of them. */
    int addLevel(long account, long id, Level level, Origin origin) {
        return add(account, -id, level.side(), true, level.price(), level.quantity(), origin);
    }

    boolean isLevel(int order) {
        return orders.number(order) < 0;
    }

    void remove(int order) {
        if (byAccount != null) {
            places(order).forEach(byAccount::remove);
        }
        terms.remove(order);
        icebergs.remove(order);
        Levels levels = levelsOf(order);
        int level = Arrays.binarySearch(levels.ranks, 0, levels.size, rank(order));
        int next = next(order);
        if (next == order) {
            levels.size--;
            System.arraycopy(levels.ranks, level + 1, levels.ranks, level, levels.size - level);
            System.arraycopy(levels.oldest, level + 1, levels.oldest, level, levels.size - level);
        } else {
            join(previous(order), next);
            if (levels.oldest[level] == order) {
                levels.oldest[level] = next;
            }
        }
        orders.remove(order);
    }

    /** Sets the quantities, keeping the order's place, and marks it as touched. */
    void resize(int order, long total, long open) {
        orders.set(order, TOTAL, total);
        orders.set(order, OPEN, open);
        touch(order);
    }

    /** Counts a fill toward the order's total value. */
    void addValue(int order, long price, long lots) {
        orders.set(order, FILLED_VALUE, orders.get(order, FILLED_VALUE) + price * lots);
    }

    long filledValue(int order) {
        return orders.get(order, FILLED_VALUE);
    }

    long lotsThatFit(int order, long price) {
        return Money.lotsThatFit(orders.get(order, FILLED_VALUE), price);
    }

    /** As a maker, before its total value overflows. */
    long tradable(int order) {
        return Math.min(open(order), lotsThatFit(order, price(order)));
    }

    IntStream byPriority(Side side) {
        Levels levels = side == Side.BUY ? bids : asks;
        return IntStream.iterate(levels.size - 1, level -> level >= 0, level -> level - 1)
                .map(level -> levels.oldest[level])
                .flatMap(oldest -> IntStream.iterate(
                        oldest,
                        order -> order != Table.NONE,
                        order -> next(order) == oldest ? Table.NONE : next(order)));
    }

    void touch(int order) {
        orders.set(order, FLAGS, orders.get(order, FLAGS) | TOUCHED);
    }

    /** Whether a fill or a replace has reached the order, so that funds may have had an older view of it. */
    boolean touched(int order) {
        return (orders.get(order, FLAGS) & TOUCHED) != 0;
    }

    void readOrigin(int order, Origin into) {
        into.selfTrade = SELF_TRADES[(int) (orders.get(order, FLAGS) >> SELF_TRADE_SHIFT) & 3];
        into.firstSend = firstSend(order);
        into.lastSend = lastSend(order);
        into.sentTick = sentTick(order);
        into.expiresAt = expiresAt(order);
        into.terms = terms(order);
        into.displayLots = displayLots(order);
        into.filledValue = orders.get(order, FILLED_VALUE);
    }

    long lastSend(int order) {
        return orders.get(order, LAST_SEND);
    }

    long firstSend(int order) {
        return orders.get(order, FLAGS) >> FIRST_SEND_SHIFT;
    }

    long sentTick(int order) {
        return orders.get(order, SENT_TICK);
    }

    long expiresAt(int order) {
        return orders.get(order, EXPIRES_AT);
    }

    boolean postOnly(int order) {
        return (orders.get(order, FLAGS) & POST_ONLY) != 0;
    }

    Side side(int order) {
        return (orders.get(order, FLAGS) & SELLS) != 0 ? Side.SELL : Side.BUY;
    }

    long account(int order) {
        return orders.account(order);
    }

    long id(int order) {
        return Math.abs(orders.number(order));
    }

    long price(int order) {
        return orders.get(order, PRICE);
    }

    long total(int order) {
        return orders.get(order, TOTAL);
    }

    long open(int order) {
        return orders.get(order, OPEN);
    }

    void forEach(IntConsumer action) {
        orders.forEach(action);
    }

    private void openLevel(Levels levels, int level, int order) {
        if (levels.size == levels.ranks.length) {
            levels.ranks = Arrays.copyOf(levels.ranks, levels.size * 2);
            levels.oldest = Arrays.copyOf(levels.oldest, levels.size * 2);
        }
        System.arraycopy(levels.ranks, level, levels.ranks, level + 1, levels.size - level);
        System.arraycopy(levels.oldest, level, levels.oldest, level + 1, levels.size - level);
        levels.size++;
        levels.ranks[level] = rank(order);
        levels.oldest[level] = order;
        join(order, order);
    }

    private List<Place> places(int order) {
        Place own = new Place(account(order), side(order), rank(order), orders.get(order, ARRIVAL));
        long firm = terms(order).firm();
        return firm == 0 ? List.of(own) : List.of(own, new Place(~firm, own.side, own.rank, own.arrival));
    }

    private Levels levelsOf(int order) {
        return side(order) == Side.BUY ? bids : asks;
    }

    private long rank(int order) {
        return side(order) == Side.BUY ? price(order) : -price(order);
    }

    private int previous(int order) {
        return (int) (orders.get(order, NEIGHBOURS) >> Integer.SIZE);
    }

    private int next(int order) {
        return (int) orders.get(order, NEIGHBOURS);
    }

    private void join(int earlier, int later) {
        orders.set(earlier, NEIGHBOURS, ((long) previous(earlier) << Integer.SIZE) | later);
        orders.set(later, NEIGHBOURS, ((long) earlier << Integer.SIZE) | next(later));
    }
}
