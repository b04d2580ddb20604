package kestrel.fix;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * Cancels and replaces that came too late, and whose rejects wait for their OrigClOrdID. These do not wait for the tape, so the name of
 * a target can be lost with its connection, and the logs have only a hash. The request is then undecided, and the copy that the
 * client owes has the name.
 */
final class NamelessRejects {
    /** A connection leaves no more undecided. */
    private static final int MAX_HELD = OrderEntry.MAX_UNDECIDED;

    /** About what one takes of the heap. */
    private static final int BYTES_EACH = 400;

    /** The ticket's OrigClOrdID is the best that is known without a copy. */
    record Held(Ticket ticket, String text) {}

    private final Tape tape;
    /** By the request's account and id. */
    private final Map<OrderTable.Id, Held> held = new LinkedHashMap<>();
    /** The client owes copies of the messages before this one, or of none if it is zero. */
    private long owedBeforeSeq;

    NamelessRejects(Tape tape) {
        this.tape = tape;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    long heldBytes() {
        return (long) BYTES_EACH * held.size();
    }

    void expectCopiesBefore(long seq) {
        owedBeforeSeq = seq;
    }

    /** Returns false if no copy is to be waited for. */
    boolean hold(Ticket ticket, String text) {
        Held next = new Held(ticket, text);
        boolean holds = owedBeforeSeq != 0
                && held.size() < MAX_HELD
                && held.putIfAbsent(new OrderTable.Id(ticket.account, ticket.id), next) == null;
        if (holds) {
            log(next);
        }
        return holds;
    }

    /** The caller sends it, in the same turn. */
    @Nullable
    Held take(long account, long id) {
        Held taken = held.isEmpty() ? null : held.remove(new OrderTable.Id(account, id));
        if (taken != null) {
            tape.begin(TapeRecord.NAMELESS_REJECT).varint(account).varint(id);
            tape.finish();
        }
        return taken;
    }

    /** Takes them all, if the client's messages have come so far that it owes no more copies. */
    List<Held> takeOverdue(long expectedSeq) {
        owedBeforeSeq = expectedSeq < owedBeforeSeq ? owedBeforeSeq : 0;
        List<Held> overdue = owedBeforeSeq != 0 || held.isEmpty() ? List.of() : List.copyOf(held.values());
        overdue.forEach(each -> take(each.ticket.account, each.ticket.id));
        return overdue;
    }

    /** The tape needs a restatement afterwards. */
    void clear() {
        held.clear();
    }

    void restate() {
        held.values().forEach(this::log);
    }

    /** Takes a record of the tape as it is loaded. */
    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            clear();
        } else if (kind == TapeRecord.NAMELESS_REJECT) {
            OrderTable.Id request = new OrderTable.Id(in.varint(), in.varint());
            if (in.hasRemaining()) {
                held.put(request, read(request, in));
            } else {
                held.remove(request);
            }
        }
    }

    private static Held read(OrderTable.Id request, Decoder in) {
        Ticket ticket = new Ticket(0, in.text(), false);
        ticket.account = request.account();
        ticket.id = request.order();
        ticket.target = in.varint();
        ticket.clOrdId = in.text();
        ticket.origClOrdId = in.text();
        ticket.symbol = in.text();
        return new Held(ticket, in.text());
    }

    private void log(Held next) {
        Ticket ticket = next.ticket;
        tape.begin(TapeRecord.NAMELESS_REJECT)
                .varint(ticket.account)
                .varint(ticket.id)
                .text(ticket.type)
                .varint(ticket.target)
                .text(ticket.clOrdId)
                .text(ticket.origClOrdId)
                .text(ticket.symbol)
                .text(next.text);
        tape.finish();
    }
}
