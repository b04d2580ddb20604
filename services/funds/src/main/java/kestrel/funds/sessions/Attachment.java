package kestrel.funds.sessions;

import kestrel.funds.Caller;
import kestrel.funds.orders.RequestQueues;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.funds.Call;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's record of the connection that a client session is attached through, with the key's limits. It is not
 * replicated: clients attach again after a failover, and a newer attach ends the older one.
 */
public final class Attachment {
    private static final long NO_NUMBER = 0;

    public final Caller caller;
    public final long sessionId;
    public final int shortNumber;
    public final Throttle throttle;

    /** For each account, or zero for no limit. */
    public final int openOrders;

    /** Once set, what it sent and is still waiting is dropped unanswered. The client resends that after its attach. */
    public boolean ended;

    long requestsTaken;

    /** Only for a session that asked to keep its order across accounts. */
    public final RequestQueues.@Nullable Hold hold;

    /** The numbers of cancels that have gone ahead of their messages, which come in the same order. */
    private @Nullable LongArrayQueue takenEarly;

    Attachment(Caller caller, Call.Attach attach, int shortNumber, Throttle throttle, int openOrders) {
        this.throttle = throttle;
        this.openOrders = openOrders;
        this.caller = caller;
        sessionId = attach.session();
        hold = attach.inOrder() ? new RequestQueues.Hold() : null;
        this.shortNumber = shortNumber;
    }

    void noteTakenEarly(long number) {
        takenEarly = takenEarly == null ? new LongArrayQueue(NO_NUMBER) : takenEarly;
        takenEarly.addLong(number);
    }

    /** True once for each cancel that has gone ahead of its message. */
    boolean wasTakenEarly(long number) {
        if (takenEarly == null || takenEarly.peekLong() != number) {
            return false;
        }
        takenEarly.pollLong();
        takenEarly = takenEarly.isEmpty() ? null : takenEarly;
        return true;
    }

    public int slot() {
        return Sessions.slotOf(shortNumber);
    }
}
