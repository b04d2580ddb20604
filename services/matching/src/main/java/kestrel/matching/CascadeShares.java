package kestrel.matching;

import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Bounds the part of a shard's time that one key's stops take. Funds paces other takers as they come, but cannot know when a stop will
 * enter, or what it will meet. Work is in the units of {@link WorkBudget}, and the numbers are part of the rules.
 *
 * <p>A key earns only while no cascade is under way. Otherwise a slow host would earn as fast as it works, and never rest.
 */
final class CascadeShares {
    /** As many trades as funds lets one key's orders have on their way. */
    static final long AT_ONCE = 2L * WorkBudget.MAX_TRADES * WorkBudget.MAKER;

    /** So the rest after the largest sweep is about as long as that sweep. */
    static final int PER_MICRO = 3;

    // The fields of the clock.
    private static final int BUSY_MICROS = 0;
    private static final int CUT_SHORT_AT = 1;

    private final Rules rules;
    private final LongArray clock;

    /** By key: the time outside cascades, counted in work, by which all that its stops have done will have been earned. */
    private final RecordTable earnedBy;

    private long nowMicros;

    CascadeShares(Memory memory, Rules rules) {
        this.rules = rules;
        clock = memory.newArray();
        earnedBy = memory.newTable(1);
    }

    void startEntry(long micros) {
        nowMicros = micros;
        if (clock.get(CUT_SHORT_AT) != 0) {
            clock.add(BUSY_MICROS, micros - clock.get(CUT_SHORT_AT));
            clock.set(CUT_SHORT_AT, 0);
        }
    }

    /** A cascade goes on in the next entry. */
    void onCutShort() {
        if (rules.shareCascades()) {
            clock.set(CUT_SHORT_AT, nowMicros);
        }
    }

    /** A stop from before the rules of 0.8 has the key zero, and no share. */
    void charge(long key, long work) {
        if (key != 0 && work > 0) {
            earnedBy.set(earnedBy.findOrInsert(key, 0), 0, earned() + debtOf(key) + work);
        }
    }

    boolean isUsedUp(long key) {
        return debtOf(key) >= AT_ONCE;
    }

    /** When the key has half of its share again. */
    long restedAtMicros(long key) {
        return nowMicros + 1 + Math.max(0, debtOf(key) - AT_ONCE / 2) / PER_MICRO;
    }

    private long debtOf(long key) {
        return Math.max(0, earnedBy.get(earnedBy.find(key, 0), 0) - earned());
    }

    private long earned() {
        return (nowMicros - clock.get(BUSY_MICROS)) * PER_MICRO;
    }
}
