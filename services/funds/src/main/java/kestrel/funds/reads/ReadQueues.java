package kestrel.funds.reads;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.results.Barriers;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Reason;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Reply;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait. Each key has a share of the room, and gets its long answers one at a time, while its gateway
 * keeps up. A read whose connection has closed, or whose key is revoked, is dropped.
 */
public final class ReadQueues {
    private static final int MAX_READS = 1 << 16;
    /** As much as a turn has, so that the other waiters come between two pieces. */
    private static final int LONG_WORK = 1024;

    /**
     * A gateway takes far longer to pass a row on than funds takes to read it, and all its replies share one link. So a key gets
     * 250,000 orders a second, and may run a second ahead.
     */
    private static final long NANOS_PER_PACED_ROW = 4000;

    private static final long BURST_NANOS = 1_000_000_000;

    @FunctionalInterface
    public interface Answer {
        /** Null while there is none yet. */
        @Nullable
        Reply get();

        /** How many rows it has sent that count towards its key's pace, or negative if it is not paced. */
        default int pacedRows() {
            return -1;
        }

        /** The read has ended, with or without its reply. */
        default void close() {}
    }

    private record Place(int origin, long connection) {}

    private static final class Connection {
        int reads;
        boolean closed;
    }

    private final FundsState state;
    private final LeaderContext context;
    private final Outbox outbox;
    private final Waiters waiters;
    private final Long2ObjectHashMap<KeyReads> keys = new Long2ObjectHashMap<>();
    private final Map<Place, Connection> connections = new HashMap<>();
    private final PaidReads paid = new PaidReads();
    private int reads;

    public ReadQueues(FundsState state, LeaderContext context, Outbox outbox, Waiters waiters) {
        this.state = state;
        this.context = context;
        this.outbox = outbox;
        this.waiters = waiters;
    }

    /** Counts a call and its rows towards the key's rate, unless an earlier copy has counted. Returns why it is refused, if it is. */
    public @Nullable Reason charge(Caller caller, long callId, Throttle throttle, Throttle.Kind kind, int rows) {
        return paid.charge(caller, callId, throttle, kind, rows);
    }

    /** Where in the shards' logs an answer that is made now is true. */
    ReportCursor resultsCursor() {
        return context.resultsCursor();
    }

    /** After the wait, asks for the reply until there is one. */
    void start(Caller caller, long callId, Barriers.@Nullable Wait wait, Answer replies) {
        Read read = open(caller, callId, replies);
        if (read != null) {
            waiters.add(() -> read.isPast(wait) ? read.answer(1) : read.ended);
        }
    }

    /** As {@link #start}, for a reply of many rows. Each time that it is asked for in vain, it may send a part. */
    void startLong(Caller caller, long callId, Barriers.@Nullable Wait wait, BooleanSupplier ready, Answer replies) {
        Read read = open(caller, callId, replies);
        if (read != null) {
            waiters.add(() -> (read.isPast(wait) && ready.getAsBoolean()) ? read.key.enqueue(read) : read.ended);
        }
    }

    public void onHangup(Caller caller) {
        Connection connection = connections.get(new Place(caller.origin(), caller.connection()));
        if (connection != null) {
            connection.closed = true;
            waiters.wake();
        }
    }

    public void onOriginClosed(int origin) {
        connections.forEach((place, connection) -> connection.closed |= place.origin == origin);
    }

    private @Nullable Read open(Caller caller, long callId, Answer replies) {
        KeyReads key = keys.computeIfAbsent(caller.keyTag(), _ -> new KeyReads());
        if (key.count >= MAX_READS - reads) {
            outbox.fail(caller, callId, Reason.OVERLOADED);
            return null;
        }
        return new Read(caller, key, callId, replies);
    }

    private final class KeyReads implements Waiters.Waiter {
        private final ArrayDeque<Read> longReads = new ArrayDeque<>();
        private int count;
        private long pacedUntilNanos;

        boolean enqueue(Read read) {
            if (longReads.isEmpty()) {
                waiters.add(this);
            }
            return longReads.add(read);
        }

        @Override
        public boolean advance() {
            while (!longReads.isEmpty() && waiters.spend(1)) {
                Read head = longReads.element();
                if (head.isWanted() && context.isCongested(head.caller.origin())) {
                    return false;
                }
                if (!head.ended && head.replies.pacedRows() == 0 && pacedUntilNanos > waiters.now() + BURST_NANOS) {
                    if (!waiters.hasPassed(head.deadline)) {
                        return false;
                    }
                    head.end(new Reply.Failed(head.callId, Reason.OVERLOADED));
                }
                if (!head.ended && !head.answer(LONG_WORK)) {
                    waiters.wake();
                    return false;
                }
                longReads.remove();
            }
            return longReads.isEmpty();
        }
    }

    private final class Read {
        private final Caller caller;
        private final KeyReads key;
        private final Place place;
        private final Connection connection;
        private final long callId;
        private final Answer replies;
        private final long deadline = waiters.deadline();
        private boolean ended;

        Read(Caller caller, KeyReads key, long callId, Answer replies) {
            this.caller = caller;
            this.key = key;
            this.callId = callId;
            this.replies = replies;
            place = new Place(caller.origin(), caller.connection());
            connection = connections.computeIfAbsent(place, _ -> new Connection());
            connection.reads++;
            key.count++;
            reads++;
        }

        /** If not, the read has ended. */
        boolean isWanted() {
            if (connection.closed) {
                end(null);
            } else if (state.restrictions.isRevoked(caller.keyTag())) {
                end(new Reply.Failed(callId, Reason.FORBIDDEN));
            }
            return !ended;
        }

        /** If not, the read may have ended. */
        boolean isPast(Barriers.@Nullable Wait wait) {
            if (!isWanted()) {
                return false;
            }
            boolean past = wait == null || wait.isOver();
            if (!past && waiters.hasPassed(deadline)) {
                end(new Reply.Failed(callId, Reason.RESULTS_PENDING));
            }
            return past;
        }

        boolean answer(int work) {
            Reply reply = waiters.spend(work) ? replies.get() : null;
            if (reply != null) {
                end(reply);
            }
            return ended;
        }

        private void end(@Nullable Reply reply) {
            ended = true;
            replies.close();
            key.pacedUntilNanos = Math.max(key.pacedUntilNanos, waiters.now())
                    + NANOS_PER_PACED_ROW * Math.max(0, replies.pacedRows());
            reads--;
            key.count--;
            if (--connection.reads == 0) {
                connections.remove(place);
            }
            // The gateway may yet put off a search that is allowed here.
            if (reply instanceof AccountReply.FillsAllowed
                    || (reply instanceof Reply.Failed failed && failed.reason() == Reason.RESULTS_PENDING)) {
                paid.keep(caller, callId);
            }
            if (reply != null) {
                outbox.reply(caller, reply);
            }
        }
    }
}
