package kestrel.matching;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Price levels in pages of 64 neighbouring ticks, each page with a bitmap of those that are in use. Such a level is named by
 * the complement of its row, which tells it from a record's slot.
 */
final class LevelPages {
    static final int TICKS = Long.SIZE;

    /** Of a shard. They take a KiB each, however few levels they hold. */
    private static final int MAX_PAGES = 2047;

    private static final int TICK_BITS = Integer.numberOfTrailingZeros(TICKS);

    private static final int RECENT_BITS = 9;
    private static final int IN_USE = 0;
    private static final int NODE = 1;

    /** By ladder and first rank. */
    private final RecordTable pages;

    private final LongArray rows;

    /** The page that was last found, by some bits of its ladder and its rank. Only ever a guess, and so no part of the state. */
    private final short[] recent = new short[1 << RECENT_BITS];

    LevelPages(Memory memory) {
        pages = memory.newTable(NODE + 1);
        rows = memory.newArray(Levels.LOTS + 1);
    }

    static boolean holds(int level) {
        return level < 0;
    }

    static int pageOf(int level) {
        return ~level >>> TICK_BITS;
    }

    /** The first rank of the page that would span this one. */
    static long startOf(long rank) {
        return rank & -TICKS;
    }

    /** Whether or not it is in use. */
    static int levelAt(int page, long rank) {
        return ~(page << TICK_BITS | ((int) rank & (TICKS - 1)));
    }

    boolean hasRoom() {
        return pages.size() < MAX_PAGES;
    }

    /** The page that spans the rank, if any. */
    int find(int ladder, long rank) {
        int place = (((ladder * 0x9E37_79B9) >>> -RECENT_BITS) + (int) (rank >> TICK_BITS)) & (recent.length - 1);
        int page = pages.find(ladder, startOf(rank), recent[place]);
        if (page != NONE) {
            recent[place] = (short) page;
        }
        return page;
    }

    int start(int ladder, long rank, int node) {
        int page = pages.insert(ladder, startOf(rank));
        pages.set(page, NODE, node);
        return page;
    }

    /** For a page that has become empty. Returns its node. */
    int end(int page) {
        int node = (int) pages.get(page, NODE);
        pages.remove(page);
        return node;
    }

    // A shift takes only the low six bits of a rank, which are its place in its page.

    int findLevel(int page, long rank) {
        return (pages.get(page, IN_USE) & 1L << rank) == 0 ? NONE : levelAt(page, rank);
    }

    /** It may be in use already. */
    int useLevel(int page, long rank) {
        long row = pages.edit(page);
        setField(row, IN_USE, field(row, IN_USE) | 1L << rank);
        return levelAt(page, rank);
    }

    /** Returns whether its page has others. */
    boolean removeLevel(int level) {
        long row = pages.edit(pageOf(level));
        long others = field(row, IN_USE) & ~(1L << ~level);
        setField(row, IN_USE, others);
        rows.set(~level, Levels.QUEUE, 0);
        return others != 0;
    }

    int first(int page) {
        return firstOf(page, pages.get(page, IN_USE));
    }

    /** The page's first level of a higher rank, if any. */
    int after(int page, long rank) {
        return firstOf(page, pages.get(page, IN_USE) & -2L << rank);
    }

    int ladder(int level) {
        return (int) pages.keyA(pageOf(level));
    }

    long rank(int level) {
        return pages.keyB(pageOf(level)) + (~level & (TICKS - 1));
    }

    long get(int level, int field) {
        return rows.get(~level, field);
    }

    long edit(int level) {
        return rows.edit(~level);
    }

    private static int firstOf(int page, long inUse) {
        return inUse == 0 ? NONE : levelAt(page, Long.numberOfTrailingZeros(inUse));
    }
}
