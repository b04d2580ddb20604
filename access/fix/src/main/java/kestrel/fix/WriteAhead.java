package kestrel.fix;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Enforces write-ahead order between a FIX session's store and the funds log. A new order is held until it cannot reach
 * the log before the store's record of it, so a gateway that takes the session over knows of every order that may
 * exist. What the client sent after it waits too, so that nothing overtakes it. Every request also waits for the record
 * of the number that it will carry in the shards' logs.
 */
final class WriteAhead {
    private static final int MAX_SPARES = 256;

    /** How long a cancel waits for a session store in another partition, which may be away while the account's is not. */
    private static final long CANCEL_PATIENCE_NANOS = 2_000_000_000L;

    private static final long UNREAD = Long.MIN_VALUE;

    interface Taker {
        /** The ticket is null if the request {@linkplain Ticket#isImpliedBy implies} it. */
        void accept(long seq, @Nullable Ticket ticket, Request request);
    }

    /** An action, or else a request. Reused. */
    private static final class Held {
        final Request request = new Request();
        long seq;
        long position;
        long sinceNanos;

        @Nullable
        Ticket ticket;

        @Nullable
        Runnable action;
    }

    private final SessionContext context;
    private final SessionStore sessionStore;
    private final LongSupplier sendersEnd;
    private final Taker sender;
    private final Taker refuser;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final ArrayDeque<Held> spares = new ArrayDeque<>();
    private long passNanos = Long.MIN_VALUE;

    /** When the first request was held since the last {@link #release}, which every turn calls. */
    private long turnNanos = UNREAD;

    WriteAhead(
            SessionContext context, SessionStore sessionStore, LongSupplier sendersEnd, Taker sender, Taker refuser) {
        this.refuser = refuser;
        this.context = context;
        this.sendersEnd = sendersEnd;
        this.sessionStore = sessionStore;
        this.sender = sender;
    }

    /** A request to fill in and {@link #send}, which then need not copy it. */
    Request draft() {
        if (spares.isEmpty()) {
            spares.push(new Held());
        }
        return spares.element().request;
    }

    /** Copies the request if it must wait. One that the session store has a record of waits to follow all that is on it now. */
    void send(long seq, @Nullable Ticket ticket, Request request) {
        boolean isRecorded = request.action == Action.NEW || request.placesLevels();
        if (!isRecorded && held.isEmpty() && sendersEnd.getAsLong() <= sessionStore.durable()) {
            sender.accept(seq, ticket, request);
            return;
        }
        Held next = hold(isRecorded ? sessionStore.end() : 0);
        next.seq = seq;
        next.ticket = ticket;
        if (!next.request.equals(request)) {
            next.request.copyFrom(request);
        }
        if (turnNanos == UNREAD) {
            turnNanos = context.nanos();
        }
        next.sinceNanos = turnNanos;
    }

    /** Runs the action as soon as nothing is held before it. */
    void inTurn(Runnable action) {
        if (held.isEmpty()) {
            action.run();
        } else {
            hold(0).action = action;
        }
    }

    void release() {
        turnNanos = UNREAD;
        while (!held.isEmpty() && isDue(held.element())) {
            Held next = held.remove();
            if (next.action == null) {
                sender.accept(next.seq, next.ticket, next.request);
            } else {
                next.action.run();
            }
            next.ticket = null;
            next.action = null;
            if (spares.size() < MAX_SPARES) {
                spares.push(next);
            }
        }
        if (!held.isEmpty() && context.nanos() >= passNanos) {
            passNanos = context.nanos() + Connection.TICK_NANOS;
            letOverdueCancelsPass();
        }
    }

    /** Whether the account's partition can be there while the session store's is away. */
    private boolean isApartFromSessionStore(long account) {
        return context.markets().listing().partitionOf(account) != sessionStore.partition();
    }

    /** The requests stay undecided, so the next connection asks for them again. */
    void drop() {
        held.clear();
    }

    private boolean isDue(Held next) {
        boolean awaitsRoom = next.position > sessionStore.durable()
                && next.request.action == Action.NEW
                && sessionStore.isRoomScarce();
        return !awaitsRoom
                && sessionStore.precedes(Math.max(next.position, sendersEnd.getAsLong()), next.request.account);
    }

    /** They overtake only other accounts' requests. Their own accounts' orders and replaces before them are refused. */
    private void letOverdueCancelsPass() {
        if (sendersEnd.getAsLong() > sessionStore.durable()) {
            return;
        }
        Set<Long> accounts = new HashSet<>();
        List<Held> leaving = new ArrayList<>();
        for (Held each : held.reversed()) {
            Request request = each.request;
            if (each.action == null
                    && (accounts.contains(request.account)
                            || (request.cancels()
                                    && context.nanos() - each.sinceNanos >= CANCEL_PATIENCE_NANOS
                                    && isApartFromSessionStore(request.account)))) {
                accounts.add(request.account);
                leaving.add(each);
            }
        }
        held.removeAll(new HashSet<>(leaving));
        for (Held each : leaving.reversed()) {
            (each.request.cancels() ? sender : refuser).accept(each.seq, each.ticket, each.request);
        }
    }

    private Held hold(long position) {
        Held next = spares.isEmpty() ? new Held() : spares.pop();
        next.position = position;
        held.add(next);
        return next;
    }
}
