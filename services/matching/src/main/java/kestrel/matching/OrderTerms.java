package kestrel.matching;

import kestrel.protocol.FeeRates;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * The fee rates and the firm with which resting orders were accepted, by their slots in {@link Books}. A row means something only
 * while its order's {@link Traits} say so. Other orders therefore never touch this table.
 */
final class OrderTerms {
    private static final int RATES = 0;
    private static final int FIRM = 1;

    private final LongArray rows;

    OrderTerms(Memory memory) {
        rows = memory.newArray(FIRM + 1);
    }

    void set(int order, int traits, long rates, long firm) {
        if (Traits.has(traits, Traits.ANY_TERMS)) {
            rows.set(order, RATES, rates);
            rows.set(order, FIRM, firm);
        }
    }

    long rates(int order, int traits) {
        return Traits.has(traits, Traits.FEE_CLASS) ? rows.get(order, RATES) : FeeRates.OF_PAIR;
    }

    /** Zero if it has none. */
    long firm(int order, int traits) {
        return Traits.has(traits, Traits.FIRM) ? rows.get(order, FIRM) : 0;
    }
}
