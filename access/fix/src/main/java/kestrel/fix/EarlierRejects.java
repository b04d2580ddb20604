package kestrel.fix;

import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.protocol.Decoder;

/** The {@code too_late} rejects that release 0.5.0 had put off until it knew their OrigClOrdID, and still owed at the upgrade. */
final class EarlierRejects {
    private record Owed(Ticket ticket, String text) {}

    private final Map<OrderTable.Id, Owed> owed = new LinkedHashMap<>(0);

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            owed.clear();
        } else if (kind == SessionStoreRecord.NAMELESS_REJECT) {
            OrderTable.Id request = new OrderTable.Id(in.varint(), in.varint());
            owed.compute(request, (_, _) -> in.hasRemaining() ? read(request, in) : null);
        }
    }

    void send(Rejects rejects, SessionStore sessionStore) {
        owed.forEach((request, reject) -> {
            rejects.tooLate(reject.ticket, reject.text);
            sessionStore
                    .begin(SessionStoreRecord.NAMELESS_REJECT)
                    .varint(request.account())
                    .varint(request.order());
            sessionStore.finish();
        });
        owed.clear();
    }

    void clear() {
        owed.clear();
    }

    private static Owed read(OrderTable.Id request, Decoder in) {
        Ticket ticket = new Ticket(0, in.text(), false);
        ticket.account = request.account();
        ticket.target = in.varint();
        ticket.clOrdId = in.text();
        ticket.origClOrdId = in.text();
        ticket.symbol = in.text();
        return new Owed(ticket, in.text());
    }
}
