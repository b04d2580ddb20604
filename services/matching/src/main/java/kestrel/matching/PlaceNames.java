package kestrel.matching;

import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.Rules;

/** The {@linkplain kestrel.protocol.PublicIds public id} of each order in {@link Books}, by its slot. */
final class PlaceNames {
    private final LongArray ids;
    private final Rules rules;

    PlaceNames(Memory memory, Rules rules) {
        this.rules = rules;
        ids = memory.newArray();
    }

    boolean areGiven() {
        return rules.givePublicIds();
    }

    void set(int order, long publicId) {
        if (rules.givePublicIds()) {
            ids.set(order, publicId);
        }
    }

    /** Zero under earlier rules. An order from then is named by its slot, which it keeps for as long as its place. */
    long of(int order) {
        long id = ids.get(order);
        return id != 0 || !rules.givePublicIds() ? id : -order;
    }
}
