package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;

/**
 * Cancels the orders that one key placed, and gives out the {@link KeyNumbers}. Both are rare, so they sweep the table of
 * orders a little each turn, and no order pays for an index.
 */
public final class KeyOrders {
    /** With this many numbers out, those of revoked keys without orders are taken back. */
    public static final int MANY_NUMBERS = 1 << (KeyNumbers.BITS - 1);

    /** As much work as one removal. */
    private static final int SLOTS_PER_STEP = 16;

    private final FundsState state;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Removals removals;
    private final Waiters waiters;

    /** While numbers are being taken back, those for which no use has been seen. */
    private final BitSet unused = new BitSet();

    private boolean tidying;

    public KeyOrders(FundsState state, Recorder recorder, Outbox outbox, Removals removals, Waiters waiters) {
        this.state = state;
        this.recorder = recorder;
        this.outbox = outbox;
        this.removals = removals;
        this.waiters = waiters;
    }

    public void onAttached(int session, long keyTag) {
        int number = state.keyNumbers.of(keyTag);
        if (number == NONE || number != state.keyNumbers.ofSession(session)) {
            recorder.numberKey(session, keyTag);
        }
        unused.clear(number);
        if (number == NONE && state.keyNumbers.size() >= MANY_NUMBERS && !tidying) {
            tidy();
        }
    }

    /** {@code dropWaiting} keeps a key's requests that wait in funds from being decided before they are sent again. */
    public void cancel(Caller caller, Envelope sender, Call.CancelKeyOrders call, LongConsumer dropWaiting) {
        if (!sender.isVenues()) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
            return;
        }
        long keyTag = Envelope.keyTagOf(call.keyId());
        dropWaiting.accept(keyTag);
        waiters.add(new Sweep() {
            private final int number = state.keyNumbers.of(keyTag);
            private long uncounted;
            private long count;

            @Override
            public boolean advance() {
                boolean revoked = state.restrictions.isRevoked(caller.keyTag());
                if (revoked || state.isDividing()) {
                    outbox.fail(caller, call.callId(), revoked ? Reason.FORBIDDEN : Reason.SHARD_RECOVERING);
                    return true;
                }
                boolean done = number == NONE || super.advance();
                recorder.countForCall(caller.keyTag(), call.callId(), uncounted);
                uncounted = 0;
                if (done) {
                    long ofAllCopies = Math.max(count, state.callCounts.of(caller.keyTag(), call.callId()));
                    outbox.replyLasting(caller, new Reply.Cancelled(call.callId(), ofAllCopies));
                }
                return done;
            }

            @Override
            void visit(int order) {
                if (state.orders.keyNumber(order) == number && removals.removeOne(order, Removal.OPERATOR)) {
                    waiters.spend(1);
                    count++;
                    uncounted++;
                }
            }
        });
    }

    private void tidy() {
        Set<Long> live = Objects.requireNonNull(state.venue()).keys().stream()
                .filter(key -> !key.revoked())
                .map(Envelope::keyTagOf)
                .collect(Collectors.toSet());
        for (int number = 1; number < state.keyNumbers.limit(); number++) {
            unused.set(number, state.keyNumbers.inUse(number) && !live.contains(state.keyNumbers.keyTag(number)));
        }
        tidying = true;
        // By then, nothing that such a key has sent is still waiting to be decided.
        long quietNanos = waiters.deadline();
        waiters.add(new Sweep() {
            @Override
            public boolean advance() {
                if (!waiters.hasPassed(quietNanos) || !super.advance()) {
                    return false;
                }
                unused.stream().forEach(recorder::freeKeyNumber);
                unused.clear();
                tidying = false;
                return true;
            }

            @Override
            void visit(int order) {
                unused.clear(state.orders.keyNumber(order));
            }
        });
    }

    private abstract class Sweep implements Waiters.Waiter {
        private int next = 1;

        @Override
        public boolean advance() {
            for (; next < state.orders.slotLimit(); next++) {
                if (next % SLOTS_PER_STEP == 0 && !waiters.spend(1)) {
                    return false;
                }
                if (state.orders.inUse(next)) {
                    visit(next);
                }
            }
            return true;
        }

        abstract void visit(int order);
    }
}
