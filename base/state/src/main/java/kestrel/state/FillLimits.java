package kestrel.state;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Rulebook;
import org.jspecify.annotations.Nullable;

/**
 * Limits on how much may fill within a sliding window, each of an account and a scope, such as a pair. A limit that is reached
 * has <em>tripped</em>, and counts nothing more until it is set again.
 */
public final class FillLimits {
    private static final int MOST = 0;
    private static final int WINDOW_MICROS = 1;
    private static final int TRIPPED = 2;
    /** Of the fills in the window that ends with the newest. It stays below the limit, so it cannot overflow. */
    private static final int SUM = 3;
    // Those fills are numbered from the one to just below the other.
    private static final int OLDEST = 4;
    private static final int NEXT = 5;

    private static final int MICROS = 0;
    private static final int AMOUNT = 1;

    /** Each new fill has this many others looked at, so that those of a limit which has fallen quiet go too. */
    private static final int SWEPT_PER_FILL = 2;

    /** It bounds the work for one fill. One that is later still counts at the time of the furthest of these. */
    static final int MAX_OVERTAKING_FILLS = 1024;

    private final RecordTable limits;
    /** By the limit's slot and the fill's number. */
    private final RecordTable fills;

    private final LongArray sweep;
    /** By the limit's slot, how many fills before its window are kept for those that may come late. */
    private final LongArray kept;

    public FillLimits(Memory memory) {
        this(memory, memory.addedIn(Rulebook.V0_6_0));
    }

    /** @param forLateFills where the part goes that release 0.6.0 added */
    public FillLimits(Memory memory, Memory forLateFills) {
        limits = memory.newTable(NEXT + 1);
        fills = memory.newTable(AMOUNT + 1);
        sweep = memory.newArray();
        kept = forLateFills.newArray();
    }

    public int size() {
        return limits.size();
    }

    /** A limit that has not tripped. */
    public record Counting(long account, long scope, long most, long windowMillis) {}

    /** Limits lie in the slots from 1 to just below this, and never move. */
    public int slotLimit() {
        return limits.slotLimit();
    }

    public @Nullable Counting countingIn(int slot) {
        return limits.inUse(slot) && limits.get(slot, TRIPPED) == 0
                ? new Counting(
                        limits.keyA(slot),
                        limits.keyB(slot),
                        limits.get(slot, MOST),
                        limits.get(slot, WINDOW_MICROS) / 1000)
                : null;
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

    /**
     * As {@link #count}, for fills that come in any order: it trips if any window with this one in it reaches the limit.
     *
     * @param heardMicros no fill is expected from before this any more
     */
    public boolean countInAnyOrder(long account, long scope, long amount, long fillMicros, long heardMicros) {
        int limit = counting(account, scope);
        if (limit == NONE) {
            return false;
        }
        long window = limits.get(limit, WINDOW_MICROS);
        long earliest = Math.min(heardMicros, fillMicros);
        forgetUpTo(limit, earliest - window);
        sweepSome(earliest);
        long last = limits.get(limit, NEXT) - 1;
        long micros = Math.max(fillMicros, get(limit, last - MAX_OVERTAKING_FILLS, MICROS));
        long windowStart = Math.max(micros, get(limit, last, MICROS)) - window;
        for (long oldest = limits.get(limit, OLDEST);
                oldest <= last && get(limit, oldest, MICROS) <= windowStart;
                oldest++) {
            limits.add(limit, SUM, -get(limit, oldest, AMOUNT));
            keepOneMore(limit);
        }
        if (wouldReach(limit, amount, micros)) {
            limits.set(limit, TRIPPED, 1);
            return true;
        }
        boolean isNew = insert(limit, amount, micros);
        if (micros > windowStart) {
            limits.add(limit, SUM, amount);
        } else if (isNew) {
            keepOneMore(limit);
        }
        return false;
    }

    /** Slides the window back, from ending with the newest fill to ending with this one. */
    private boolean wouldReach(int limit, long amount, long micros) {
        long sum = limits.get(limit, SUM);
        long low = limits.get(limit, OLDEST);
        for (long high = limits.get(limit, NEXT) - 1; ; high--) {
            long end = Math.max(micros, get(limit, high, MICROS));
            long start = end - limits.get(limit, WINDOW_MICROS);
            while (low > first(limit) && get(limit, low - 1, MICROS) > start) {
                sum += get(limit, --low, AMOUNT);
            }
            if (micros > start && amount >= limits.get(limit, MOST) - sum) {
                return true;
            } else if (end == micros) {
                return false;
            }
            sum -= get(limit, high, AMOUNT);
        }
    }

    /** In the order of time. Returns false if it was added to a fill of the same time. */
    private boolean insert(int limit, long amount, long micros) {
        long place = limits.get(limit, NEXT);
        while (get(limit, place - 1, MICROS) > micros) {
            place--;
        }
        if (place > first(limit) && get(limit, place - 1, MICROS) == micros) {
            fills.add(fills.find(limit, place - 1), AMOUNT, amount);
            return false;
        }
        for (long number = limits.add(limit, NEXT, 1) - 1; number >= place; number--) {
            int fill = fills.findOrInsert(limit, number);
            fills.set(fill, MICROS, number == place ? micros : get(limit, number - 1, MICROS));
            fills.set(fill, AMOUNT, number == place ? amount : get(limit, number - 1, AMOUNT));
        }
        return true;
    }

    private void keepOneMore(int limit) {
        limits.add(limit, OLDEST, 1);
        kept.add(limit, 1);
    }

    /** The number of the earliest fill that is remembered. */
    private long first(int limit) {
        return limits.get(limit, OLDEST) - kept.get(limit);
    }

    /** Zero if there is no such fill. */
    private long get(int limit, long number, int field) {
        return fills.get(fills.find(limit, number), field);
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
        for (int fill; (fill = fills.find(limit, first(limit))) != NONE && fills.get(fill, MICROS) <= micros; ) {
            if (kept.get(limit) > 0) {
                kept.add(limit, -1);
            } else {
                limits.add(limit, SUM, -fills.get(fill, AMOUNT));
                limits.add(limit, OLDEST, 1);
            }
            fills.remove(fill);
        }
    }
}
