package kestrel.matching;

import kestrel.state.Rules;

/**
 * Bounds one entry of a shard's log, and so what it costs each consumer, and the work of one request. The numbers
 * decide the log's bytes, so they are part of the rules. Entries from before the rules of 0.3.0 have no bounds.
 */
public final class WorkBudget {
    public static final int MAX_TRADES = 100_000;
    /** That one request may cancel in passing, or count past as a {@code fok}. */
    public static final int MAX_OWN_ORDERS = 1000;

    /** About the most that one entry holds. The simulator tries fewer, so that ordinary traffic is cut short too. */
    public static final int TRADES_PER_ENTRY = 4096;

    // Costs, in orders looked at.
    static final int REQUEST = 2;
    static final int MAKER = 8;
    /** Each that a quote places, keeps or ends. */
    static final int LEVEL = 1;
    /** Each piece needs a batch of its own, and other shards' requests wait behind it in funds (journal/quick-uncross.md). */
    private static final int UNCROSS_TRADE = 32;

    private static final int UNCROSS_TRADE_OF_0_6 = 128;
    /** Each that enters. A cascade's pieces are small, since they may follow each other for seconds. */
    static final int STOP = 128;

    private static final int CHARGED_VISITS = 256;

    private final Rules rules;
    private final int tradesPerEntry;
    private long spent;

    WorkBudget(Rules rules, int tradesPerEntry) {
        this.tradesPerEntry = tradesPerEntry;
        this.rules = rules;
    }

    void startEntry() {
        spent = 0;
    }

    void spend(int cost) {
        spent += cost;
    }

    void spendOnUncrossTrade() {
        spend(rules.uncrossQuickly() ? UNCROSS_TRADE : UNCROSS_TRADE_OF_0_6);
    }

    long spent() {
        return spent;
    }

    boolean isSpent() {
        return reaches(spent, tradesPerEntry * MAKER);
    }

    /** Whether a request that has met this many makers in one entry must wait for the next. Only a giant one is cut short. */
    boolean isEnoughForOne(int makers) {
        return reaches(makers, tradesPerEntry);
    }

    /** The same, for one that may go on past that: its pieces are then still multiples of the usual one. */
    boolean mayEndPiece(int makers) {
        return isEnoughForOne(makers) && makers % tradesPerEntry == 0;
    }

    /** Whether so many orders were looked at in vain that the key's rate should pay. */
    boolean isChargeable(int visits) {
        return reaches(visits, CHARGED_VISITS);
    }

    /** Whether an entry has had enough expiries that no request needed. */
    boolean isEnoughUnasked(int expiries) {
        return reaches(expiries, tradesPerEntry / 4);
    }

    boolean reaches(long count, int limit) {
        return count >= limit && rules.boundWork();
    }
}
