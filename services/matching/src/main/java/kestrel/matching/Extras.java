package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.state.Deadlines;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.OrderNotes;

/** What a shard keeps for orders with options: their notes and expiry times. A plain order has nothing here. */
final class Extras {
    /** The traits of an order that has. */
    static final int ANY = Traits.TRACKED | Traits.EXPIRES;

    final Deadlines expiries;

    private final OrderNotes notes;

    Extras(Memory memory) {
        expiries = new Deadlines(memory);
        notes = new OrderNotes(memory);
    }

    Lookahead lookahead() {
        return notes.lookahead();
    }

    int size() {
        return Math.max(notes.size(), expiries.size());
    }

    int places() {
        return Math.max(notes.places(), expiries.places());
    }

    void add(Request order, int traits) {
        if (Traits.has(traits, Traits.TRACKED)) {
            notes.add(order);
        }
        if (Traits.has(traits, Traits.EXPIRES)) {
            expiries.set(order.account, order.clientOrderId, order.options.expiresAt());
        }
    }

    void remove(long account, long clientOrderId, int traits) {
        if (Traits.has(traits, Traits.TRACKED)) {
            notes.remove(notes.find(account, clientOrderId));
        }
        if (Traits.has(traits, Traits.EXPIRES)) {
            expiries.remove(account, clientOrderId);
        }
    }

    boolean isDue(long account, long clientOrderId, int traits, long nowMicros) {
        return Traits.has(traits, Traits.EXPIRES) && expiries.isDue(account, clientOrderId, nowMicros);
    }

    boolean isDue(Books books, int order, long nowMicros) {
        return isDue(books.account(order), books.clientOrderId(order), books.traits(order), nowMicros);
    }

    /** For a tracked order, like the methods below. */
    void addFill(long account, long clientOrderId, long price, long lots) {
        notes.addFill(notes.find(account, clientOrderId), price, lots);
    }

    OrderState describe(long account, long clientOrderId, long price, long total, long open) {
        return notes.describe(notes.find(account, clientOrderId), price, total, total - open);
    }

    /** Gives an applied replace's label to its order, if that is tracked and still open. */
    void rename(Request replace) {
        int note = replace.options.label().isEmpty() ? NONE : notes.find(replace.account, replace.target);
        if (note != NONE) {
            notes.setLabel(note, replace.options.label());
        }
    }
}
