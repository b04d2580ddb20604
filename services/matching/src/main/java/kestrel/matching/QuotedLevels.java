package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Ladder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Which orders in {@link Books} are the levels of each account's quotes on a pair. An <em>owner</em> is such an account and
 * pair, and has a list for each side, best price first.
 *
 * <p>A level's name does not fit an order's key. So it has a negative key, made of its pair, its side and a <em>seat</em> that
 * no other level of that list has.
 */
final class QuotedLevels {
    private static final int QUOTE_ID = 0;
    private static final int NEXT = 1;

    /** The first level of each side. */
    private final RecordTable owners;
    /** By the order's slot. */
    private final LongArray links;

    /** By owner, the number of its last quote, which asked for every level that stands. Zero before the rules of 0.7.0. */
    private final LongArray lastQuotes;

    private final Rules rules;

    QuotedLevels(Memory memory, Rules rules) {
        this.rules = rules;
        owners = memory.addedIn(Rulebook.V0_6).newTable(Side.values().length);
        links = memory.addedIn(Rulebook.V0_6).newArray(NEXT + 1);
        lastQuotes = memory.addedIn(Rulebook.V0_7).newArray();
    }

    static long key(int pair, Side side, int seat) {
        return Long.MIN_VALUE | ((long) Levels.ladder(pair, side) * Ladder.MAX_LEVELS + seat);
    }

    static int seatOf(long key) {
        return (int) key & (Ladder.MAX_LEVELS - 1);
    }

    /** NONE if the account has no level on the pair. */
    int find(long account, int pair) {
        return owners.find(account, pair);
    }

    /** {@link #closeIfEmpty} must follow. */
    int open(long account, int pair) {
        return owners.findOrInsert(account, pair);
    }

    void closeIfEmpty(int owner) {
        if (first(owner, Side.BUY) == NONE && first(owner, Side.SELL) == NONE) {
            owners.remove(owner);
        }
    }

    /** Takes NONE too. */
    int first(int owner, Side side) {
        return (int) owners.get(owner, side.ordinal());
    }

    int next(int order) {
        return (int) links.get(order, NEXT);
    }

    long quoteId(int order) {
        return links.get(order, QUOTE_ID);
    }

    void noteQuote(int owner, long number) {
        if (rules.nameLastQuotes()) {
            lastQuotes.set(owner, number);
        }
    }

    /** See {@link kestrel.protocol.LastQuotes}. */
    long lastQuote(long account, int pair, int order) {
        long number = lastQuotes.get(find(account, pair));
        return number == quoteId(order) ? 0 : number;
    }

    void name(int order, long quoteId) {
        links.set(order, QUOTE_ID, quoteId);
    }

    /** Has one level follow another. NONE stands for the list's start in the first place, and for its end in the second. */
    void link(int owner, Side side, int before, int order) {
        if (before == NONE) {
            owners.set(owner, side.ordinal(), order);
        } else {
            links.set(before, NEXT, order);
        }
    }

    void unlink(long account, int pair, Side side, int order) {
        int owner = find(account, pair);
        int before = NONE;
        for (int level = first(owner, side); level != order; level = next(level)) {
            before = level;
        }
        link(owner, side, before, next(order));
        closeIfEmpty(owner);
    }
}
