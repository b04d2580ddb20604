package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Trade;
import kestrel.state.Deadlines;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.OrderNotes;
import kestrel.state.PartFills;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * A shard's side tables for orders with options: their labels, expiry times and conditions. They keep a plain order's
 * row in {@link Books} small. A plain order is here only while it is partly filled, for the value of its fills.
 */
final class Extras {
    /** The traits of an order that has. */
    static final int ANY = Traits.TRACKED | Traits.EXPIRES;

    final Deadlines expiries;
    final WaitingStops waiting;
    final Icebergs icebergs;

    /** The stop price that each {@code oco} had as it was triggered. */
    private final RecordTable passedStops;

    private final OrderNotes notes;
    private final TargetState described = new TargetState();
    private final PartFills plainFills;
    private final Rules rules;

    Extras(Memory memory, Rules rules) {
        this.rules = rules;
        expiries = new Deadlines(memory);
        notes = new OrderNotes(memory);
        plainFills = new PartFills(memory);
        waiting = new WaitingStops(memory.addedIn(Rulebook.V0_7), expiries);
        icebergs = new Icebergs(memory.addedIn(Rulebook.V0_7));
        passedStops = memory.addedIn(Rulebook.V0_8).newTable(1);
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
            expiries.set(order.account, order.clientOrderId, order.expiresAt());
        }
        if (Traits.has(traits, Traits.OCO)) {
            waiting.addOco(order);
        } else if (Traits.has(traits, Traits.ICEBERG)) {
            icebergs.add(order.account, order.clientOrderId, order.displayLots());
        }
    }

    /** For an {@code oco} that enters again, and so has been added before. Returns its traits from now on. */
    int addTriggered(Request oco, int traits) {
        if (!rules.keepTriggeredOcosInPlace()) {
            return traits;
        }
        passedStops.set(passedStops.insert(oco.account, oco.clientOrderId), 0, oco.stopPrice());
        return traits | Traits.WAS_OCO;
    }

    /** For an order with {@link Traits#WAS_OCO}. */
    long passedStopPrice(long account, long clientOrderId) {
        return passedStops.get(passedStops.find(account, clientOrderId), 0);
    }

    void remove(long account, long clientOrderId, int traits, boolean hasTraded) {
        if (Traits.has(traits, Traits.TRACKED)) {
            notes.remove(notes.find(account, clientOrderId));
        } else if (hasTraded) {
            plainFills.remove(account, clientOrderId);
        }
        if (Traits.has(traits, Traits.EXPIRES)) {
            expiries.remove(account, clientOrderId);
        }
        if (Traits.has(traits, Traits.OCO)) {
            waiting.remove(waiting.find(account, clientOrderId));
        } else if (Traits.has(traits, Traits.ICEBERG)) {
            icebergs.remove(account, clientOrderId);
        } else if (Traits.has(traits, Traits.WAS_OCO)) {
            passedStops.remove(passedStops.find(account, clientOrderId));
        }
    }

    Conditions conditions(long account, long clientOrderId, int traits) {
        if (!Traits.has(traits, Traits.OCO | Traits.ICEBERG)) {
            return Conditions.NONE;
        }
        return Traits.has(traits, Traits.OCO)
                ? waiting.conditions(account, clientOrderId)
                : Conditions.ofIceberg(icebergs.displayLots(account, clientOrderId));
    }

    boolean isDue(long account, long clientOrderId, int traits, long nowMicros) {
        return Traits.has(traits, Traits.EXPIRES)
                && expiries.isDue(nowMicros)
                && expiries.isDue(account, clientOrderId, nowMicros);
    }

    boolean isDue(Books books, int order, long nowMicros) {
        return isDue(books.account(order), books.clientOrderId(order), books.traits(order), nowMicros);
    }

    /** If not, only tracked orders' filled values are known. */
    boolean keepsTotals() {
        return rules.keepTotals();
    }

    /**
     * Counts a trade for one of its orders, and returns the value of all that order's fills. Both orders of every trade pass here,
     * whatever their types, so this is where none gets past its expiry time.
     *
     * @param micros the trade's time
     * @param goesOn whether the order may be described again
     */
    long addFill(
            long account, long clientOrderId, int traits, long filledBefore, Trade trade, long micros, boolean goesOn) {
        Invariant.check(
                !(isDue(account, clientOrderId, traits, micros) && rules.checkExpiryAtEveryFill()),
                "no order trades at or after its expiry time");
        if (Traits.has(traits, Traits.TRACKED)) {
            return notes.addFill(notes.find(account, clientOrderId), trade.price, trade.quantity);
        } else if (!keepsTotals()) {
            return 0;
        } else if (goesOn) {
            return plainFills.addFill(account, clientOrderId, filledBefore, trade.price, trade.quantity);
        }
        long value = plainFills.value(account, clientOrderId, filledBefore);
        return OrderState.valueAfter(filledBefore, value, trade.price, trade.quantity);
    }

    boolean endsAtOverflow() {
        return rules.endAtOverflow();
    }

    long filledValue(long account, long clientOrderId, int traits, long filled) {
        return Traits.has(traits, Traits.TRACKED)
                ? notes.filledValue(notes.find(account, clientOrderId))
                : plainFills.value(account, clientOrderId, filled);
    }

    OrderState describe(long account, long clientOrderId, int traits, long price, long total, long open) {
        describe(account, clientOrderId, traits, price, total, open, described);
        return new OrderState(
                described.label.toString(),
                price,
                total,
                described.filled,
                described.filledValue,
                described.conditions);
    }

    void describe(long account, long clientOrderId, int traits, long price, long total, long open, TargetState into) {
        int note = notes.find(account, clientOrderId);
        notes.readLabel(note, into.label);
        into.price = price;
        into.total = total;
        into.filled = total - open;
        into.filledValue =
                note != NONE ? notes.filledValue(note) : plainFills.value(account, clientOrderId, into.filled);
        into.conditions = conditions(account, clientOrderId, traits);
    }

    /** Gives an applied replace's label to its order, if that is tracked and still open. */
    void rename(Request replace) {
        int note = replace.label().isEmpty() ? NONE : notes.find(replace.account, replace.target);
        if (note != NONE) {
            notes.setLabel(note, replace.label());
        }
    }
}
