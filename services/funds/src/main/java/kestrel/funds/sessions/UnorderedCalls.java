package kestrel.funds.sessions;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import kestrel.funds.Caller;
import kestrel.funds.Waiters;
import kestrel.protocol.funds.AccountCall;
import kestrel.state.LeaderContext;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Timers' calls whose answers wait for the order log. That log fires the timers of a partition that it does not hear from, so
 * the partition cannot tell how a timer stands until the call's batch has been ordered.
 */
final class UnorderedCalls {
    /** Of those that keep the timer running, and as many others. */
    private static final int MAX_PER_TIMER = 8;

    /**
     * Longer than that log's election. A call is then refused for now, so that only a client that lives to repeat it keeps its timer
     * running, and a dead one's orders are not left to trade when that log returns.
     */
    private static final long PATIENCE_NANOS = 500_000_000;

    interface Answerer {
        void answer(Caller caller, AccountCall.Timer call, boolean isOrdered);
    }

    private record Asked(Caller caller, AccountCall.Timer call) {}

    private record Held(long stamp, long untilNanos, int timer, boolean renews) {}

    private final LeaderContext context;
    private final Waiters clock;
    private final SequencedMap<Asked, Held> held = new LinkedHashMap<>();
    // By timer.
    private final Int2IntCounterMap renewals = new Int2IntCounterMap(0);
    private final Int2IntCounterMap others = new Int2IntCounterMap(0);

    UnorderedCalls(LeaderContext context, Waiters clock) {
        this.clock = clock;
        this.context = context;
    }

    /** False in a venue with no order log. */
    boolean mustWait() {
        return !context.knowsOrderLogUpTo(openStamp());
    }

    boolean holds(Caller caller, AccountCall.Timer call) {
        return !held.isEmpty() && held.containsKey(new Asked(caller, call));
    }

    boolean hasRoom(int timer, boolean renews) {
        return counts(renews).get(timer) < MAX_PER_TIMER;
    }

    boolean isRenewing(int timer) {
        return renewals.get(timer) > 0;
    }

    /** @param renews whether the answer will start the timeout afresh */
    void hold(Caller caller, AccountCall.Timer call, int timer, boolean renews) {
        held.putLast(new Asked(caller, call), new Held(openStamp(), clock.now() + PATIENCE_NANOS, timer, renews));
        counts(renews).incrementAndGet(timer);
        context.requestSeal();
    }

    void release(Answerer to) {
        while (!held.isEmpty()) {
            Held first = held.firstEntry().getValue();
            boolean isOrdered = context.knowsOrderLogUpTo(first.stamp);
            if (!isOrdered && !clock.hasPassed(first.untilNanos)) {
                context.awaitOrder();
                return;
            }
            Asked asked = held.pollFirstEntry().getKey();
            counts(first.renews).decrementAndGet(first.timer);
            to.answer(asked.caller, asked.call, isOrdered);
        }
    }

    private long openStamp() {
        return context.stampFloor() + 1;
    }

    private Int2IntCounterMap counts(boolean renews) {
        return renews ? renewals : others;
    }
}
