package kestrel.funds.sessions;

import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Keeps an order that was on its way from outliving cancel on disconnect. A timer that fires fences the sessions that
 * started it, whose orders for that account are then refused until its client shows that it has heard. A client that has gone
 * never does.
 */
public final class Fences {
    /** In place of the account, once timers of several have fired. Only a client that is still there can notice. */
    private static final long ALL_ACCOUNTS = -1;

    /** Zero while the session has no fence. */
    private static final int ACCOUNT = 0;

    private static final int FIRINGS = 1;

    /** By the session's slot. */
    private final LongArray fences;

    public Fences(Memory memory) {
        fences = memory.newArray(FIRINGS + 1);
    }

    boolean stops(int session, long account) {
        long fenced = fences.get(session, ACCOUNT);
        return fenced == account || fenced == ALL_ACCOUNTS;
    }

    /** How many timers have fired since the fence was last lifted. */
    long firings(int session) {
        return fences.get(session, FIRINGS);
    }

    public void raise(int session, long account) {
        long fenced = fences.get(session, ACCOUNT);
        fences.set(session, ACCOUNT, fenced == 0 || fenced == account ? account : ALL_ACCOUNTS);
        fences.add(session, FIRINGS, 1);
    }

    public void lift(int session) {
        fences.set(session, ACCOUNT, 0);
        fences.set(session, FIRINGS, 0);
    }
}
