package kestrel.checker.accounts;

import kestrel.checker.Table;

/** Which client order ids name open orders, across pairs. An order may be open for longer than it surely is. */
final class OrderIds {
    // Orders that may be open, above the signed count of those that surely are.
    private static final int COUNTS = 0;
    private static final int SURE_SINCE = 1;
    private static final long MAYBE = 1L << Integer.SIZE;

    private final Table ids = new Table(2);

    void possible(Effect effect) {
        if (effect.isOrder) {
            change(effect.account, effect.id, MAYBE);
        }
        if (effect.closedId != 0) {
            change(effect.account, effect.closedId, -1);
        }
    }

    /** Returns whether the request's id named another order all the way from its sending to its acceptance. */
    boolean certain(Effect effect) {
        int row = effect.id == 0 ? Table.NONE : ids.find(effect.account, effect.id);
        if (row == Table.NONE) {
            return false;
        }
        boolean taken = (int) ids.get(row, COUNTS) > 0 && ids.get(row, SURE_SINCE) < effect.possibleTick;
        if (effect.rests) {
            ids.add(row, COUNTS, 1);
            ids.set(row, SURE_SINCE, effect.certainTick);
        }
        return taken;
    }

    static boolean endsAnOrder(Effect effect) {
        return effect.closedId != 0 || (effect.isOrder && !effect.rests);
    }

    void told(Effect effect) {
        change(effect.account, effect.isOrder ? effect.id : effect.closedId, -MAYBE);
    }

    boolean mayBeOpen(long account, long id) {
        return ids.find(account, id) != Table.NONE;
    }

    private void change(long account, long id, long amount) {
        int row = ids.findOrAdd(account, id);
        ids.add(row, COUNTS, amount);
        if (ids.get(row, COUNTS) == 0) {
            ids.remove(row);
        }
    }
}
