package kestrel.matching;

import kestrel.protocol.Pair;
import kestrel.protocol.PublicIds;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.Rules;

/**
 * Gives each resting order the {@linkplain kestrel.protocol.PublicIds public id} by which order-by-order market data
 * names it without revealing its owner, and keeps that by the order's slot in {@link Books}.
 */
final class PlaceNames {
    // Of a pair: the last id that was counted out, the request that did so, and the last before that request.
    private static final int LAST = 0;
    private static final int PAIR_SEQ = 1;
    private static final int LAST_BEFORE = 2;

    private final LongArray ids;
    private final LongArray counted;
    private final Rules rules;

    PlaceNames(Memory memory, Rules rules) {
        this.rules = rules;
        ids = memory.newArray();
        counted = memory.newArray(LAST_BEFORE + 1);
    }

    boolean areGiven() {
        return rules.givePublicIds();
    }

    void set(int order, long publicId) {
        if (rules.givePublicIds()) {
            ids.set(order, publicId);
        }
    }

    /** For a new place that a request gives its own order or level. It is the usual id, unless earlier requests' icebergs have passed that. */
    long ofNewPlace(Pair pair, long pairSeq, long usual) {
        int row = pair.origin();
        long first = PublicIds.ofOrder(pairSeq);
        boolean isFree = counted.get(row, LAST) < first
                || (counted.get(row, PAIR_SEQ) == pairSeq && counted.get(row, LAST_BEFORE) < first);
        return isFree ? usual : countOut(pair, pairSeq);
    }

    /** An id that is higher than all so far. */
    long countOut(Pair pair, long pairSeq) {
        int row = pair.origin();
        if (counted.get(row, PAIR_SEQ) != pairSeq) {
            counted.set(row, PAIR_SEQ, pairSeq);
            counted.set(row, LAST_BEFORE, counted.get(row, LAST));
        }
        counted.set(row, LAST, Math.max(counted.get(row, LAST), PublicIds.ofOrder(pairSeq)) + 1);
        return counted.get(row, LAST);
    }

    /** Zero under earlier rules. An order from then is named by its slot, which it keeps for as long as its place. */
    long of(int order) {
        long id = ids.get(order);
        return id != 0 || !rules.givePublicIds() ? id : -order;
    }
}
