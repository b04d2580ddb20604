package kestrel.state;

import static kestrel.state.RecordTable.NONE;

/**
 * Limits on how much may fill within a sliding window, each of an account and a scope, such as a pair. A limit that is reached
 * has <em>tripped</em>, and counts nothing more until it is set again.
 */
public final class FillLimits {
    private static final int MOST = 0;
    private static final int WINDOW_MICROS = 1;
    private static final int TRIPPED = 2;
    /** Of the fills that it remembers. It stays below the limit, so it cannot overflow. */
    private static final int SUM = 3;
    // Those fills are numbered from the one to just below the other.
    private static final int OLDEST = 4;
    private static final int NEXT = 5;

    private static final int MICROS = 0;
    private static final int AMOUNT = 1;

    /** Each new fill has this many others looked at, so that those of a limit which has fallen quiet go too. */
    private static final int SWEPT_PER_FILL = 2;

    private final RecordTable limits;
    /** By the limit's slot and the fill's number. */
    private final RecordTable fills;

    private final LongArray sweep;

    public FillLimits(Memory memory) {
        limits = memory.newTable(NEXT + 1);
        fills = memory.newTable(AMOUNT + 1);
        sweep = memory.newArray();
    }

    public int size() {
        return limits.size();
    }

    /** Starts afresh. Zero takes the limit away. */
    public void set(long account, long scope, long most, long windowMillis) {
        int limit = limits.findOrInsert(account, scope);
        forgetUpTo(limit, Long.MAX_VALUE);
        limits.set(limit, MOST, most);
        limits.set(limit, WINDOW_MICROS, windowMillis * 1000);
        limits.set(limit, TRIPPED, 0);
        if (most == 0) {
            limits.remove(limit);
        }
    }

    public boolean hasTripped(long account, long scope) {
        return limits.size() > 0 && limits.get(limits.find(account, scope), TRIPPED) != 0;
    }

    public boolean isCounting(long account, long scope) {
        return counting(account, scope) != NONE;
    }

    /** For a limit that was reached elsewhere. Returns false if there is none, or if it had tripped already. */
    public boolean trip(long account, long scope) {
        int limit = counting(account, scope);
        if (limit != NONE) {
            limits.set(limit, TRIPPED, 1);
        }
        return limit != NONE;
    }

    /** Returns whether this fill trips the limit, if there is one. */
    public boolean count(long account, long scope, long amount, long micros) {
        int limit = counting(account, scope);
        if (limit == NONE) {
            return false;
        }
        forgetUpTo(limit, micros - limits.get(limit, WINDOW_MICROS));
        if (amount >= limits.get(limit, MOST) - limits.get(limit, SUM)) {
            limits.set(limit, TRIPPED, 1);
            return true;
        }
        int fill = fills.find(limit, limits.get(limit, NEXT) - 1);
        if (fill == NONE || fills.get(fill, MICROS) < micros) {
            sweepSome(micros);
            fill = fills.insert(limit, limits.add(limit, NEXT, 1) - 1);
            fills.set(fill, MICROS, micros);
        }
        fills.add(fill, AMOUNT, amount);
        limits.add(limit, SUM, amount);
        return false;
    }

    private int counting(long account, long scope) {
        int limit = limits.size() == 0 ? NONE : limits.find(account, scope);
        return limits.get(limit, TRIPPED) == 0 ? limit : NONE;
    }

    private void sweepSome(long micros) {
        for (int i = 0; i < SWEPT_PER_FILL; i++) {
            int fill = (int) (sweep.get(0) + 1) % fills.slotLimit();
            sweep.set(0, fill);
            if (fills.inUse(fill)) {
                int limit = (int) fills.keyA(fill);
                forgetUpTo(limit, micros - limits.get(limit, WINDOW_MICROS));
            }
        }
    }

    private void forgetUpTo(int limit, long micros) {
        for (int fill;
                (fill = fills.find(limit, limits.get(limit, OLDEST))) != NONE && fills.get(fill, MICROS) <= micros; ) {
            limits.add(limit, SUM, -fills.get(fill, AMOUNT));
            limits.add(limit, OLDEST, 1);
            fills.remove(fill);
        }
    }
}
