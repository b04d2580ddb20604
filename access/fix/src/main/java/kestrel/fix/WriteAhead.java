package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import kestrel.client.RemoteTape;
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Holds a new order or a mass cancel back until it cannot reach the funds log before the tape's record of it, and what the client sent after
 * it, so that nothing overtakes it. Every request also waits for the record of the number that it will carry in the shard logs.
 */
final class WriteAhead {
    private static final int MAX_SPARES = 256;

    /** How long a mass cancel waits for a tape in another partition, which may be away while the account's is not. */
    private static final long MASS_CANCEL_PATIENCE_NANOS = 500_000_000;

    /** A request, or else an action. Reused. */
    private static final class Held {
        final Request request = new Request();
        long position;
        long sinceNanos;

        @Nullable
        Ticket ticket;

        @Nullable
        Runnable action;
    }

    private final SessionContext context;
    private final Logon logon;
    private final Tape tape;
    private final LongSupplier sendersEnd;
    private final BiConsumer<Ticket, Request> sender;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final ArrayDeque<Held> spares = new ArrayDeque<>();

    WriteAhead(
            SessionContext context,
            Logon logon,
            Tape tape,
            LongSupplier sendersEnd,
            BiConsumer<Ticket, Request> sender) {
        this.context = context;
        this.logon = logon;
        this.sendersEnd = sendersEnd;
        this.tape = tape;
        this.sender = sender;
    }

    /** Copies the request if it must wait. One that the tape has a record of waits to follow all that is on it now. */
    void send(Ticket ticket, Request request) {
        boolean isRecorded = request.action == Action.NEW || request.action == Action.MASS_CANCEL;
        if (!isRecorded && held.isEmpty() && sendersEnd.getAsLong() <= tape.durable()) {
            sender.accept(ticket, request);
            return;
        }
        Held next = hold(isRecorded ? tape.end() : 0);
        next.ticket = ticket;
        next.request.copyFrom(request);
        next.sinceNanos = request.action == Action.MASS_CANCEL ? context.nanos() : 0;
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
        while (!held.isEmpty() && (isDue(held.element()) || goesUnrecorded(held.element()))) {
            Held next = held.remove();
            if (next.action == null) {
                sender.accept(requireNonNull(next.ticket), next.request);
            } else {
                next.action.run();
            }
            next.ticket = null;
            next.action = null;
            if (spares.size() < MAX_SPARES) {
                spares.push(next);
            }
        }
    }

    /** Whether the account's partition can be there while the tape's is away. */
    boolean isApartFromTape(long account) {
        Listing listing = context.markets().listing();
        return listing.partitionOf(account) != RemoteTape.partitionOf(logon.name(), listing);
    }

    /** The requests stay undecided, so the next connection asks for them again. */
    void drop() {
        held.clear();
    }

    private boolean isDue(Held next) {
        return tape.precedes(Math.max(next.position, sendersEnd.getAsLong()), next.request.account);
    }

    /** One that the tape may never have takes an id of the venue's, or its copy would be called a duplicate although it has acted. */
    private boolean goesUnrecorded(Held next) {
        Ticket ticket = next.ticket;
        if (ticket == null
                || next.request.action != Action.MASS_CANCEL
                || context.nanos() - next.sinceNanos < MASS_CANCEL_PATIENCE_NANOS
                || !isApartFromTape(next.request.account)
                || sendersEnd.getAsLong() > tape.durable()) {
            return false;
        }
        if (!ticket.mayHaveActed) {
            next.request.clientOrderId = MassCancels.venueIdOf(logon, ticket);
        }
        return true;
    }

    private Held hold(long position) {
        Held next = spares.isEmpty() ? new Held() : spares.pop();
        next.position = position;
        held.add(next);
        return next;
    }
}
