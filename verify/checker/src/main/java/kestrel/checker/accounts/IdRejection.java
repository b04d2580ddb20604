package kestrel.checker.accounts;

import kestrel.checker.Promise;
import kestrel.checker.Violations;

/** Checks one {@code duplicate_id} rejection. It is wrong if no order with that id can have been open at the time. */
final class IdRejection extends Question {
    private final long id;
    private boolean mayHaveBeenOpen;

    IdRejection(long[] words, int at) {
        super(words, at);
        id = words[at + 4];
    }

    @Override
    void start(Balances balances, OrderIds ids, InFlightEffects doubts) {
        mayHaveBeenOpen = ids.mayBeOpen(account, id);
    }

    @Override
    void uncertain(Effect effect) {
        mayHaveBeenOpen |= effect.isOrder && effect.id == id;
    }

    @Override
    boolean isCurious() {
        return !mayHaveBeenOpen;
    }

    @Override
    void judge(Violations violations, InFlightEffects doubts) {
        if (!mayHaveBeenOpen) {
            violations.add(
                    Promise.JUSTIFIED_REJECTION,
                    "account " + account + " request " + id + " was rejected as duplicate_id, but named no open order");
        }
    }
}
