package kestrel.funds.payouts;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.TransferId;
import kestrel.protocol.payout.Payout;
import kestrel.state.Memory;

/** The withdrawals in the funds log that the witness is not known to have. They are numbered, so that an undo keeps their order. */
final class UnrecordedPayouts {
    private final Memory memory;
    private final NavigableMap<Long, Payout> bySerial = new TreeMap<>();
    private final Map<TransferId, Long> serials = new HashMap<>();
    private long lastSerial;

    UnrecordedPayouts(Memory memory) {
        this.memory = memory;
    }

    /** Oldest first. */
    Collection<Payout> values() {
        return bySerial.values();
    }

    boolean isEmpty() {
        return bySerial.isEmpty();
    }

    Payout oldest() {
        return bySerial.firstEntry().getValue();
    }

    /** With the same contents, and not only the same id. */
    boolean contains(Payout payout) {
        Long serial = serials.get(payout.id());
        return serial != null && payout.equals(bySerial.get(serial));
    }

    void add(Payout payout) {
        memory.onUndo(() -> bySerial.remove(serials.remove(payout.id())));
        put(++lastSerial, payout);
    }

    /** Does nothing unless it {@link #contains} the payout. */
    void remove(Payout payout) {
        Long serial = contains(payout) ? serials.remove(payout.id()) : null;
        if (serial != null) {
            memory.onUndo(() -> put(serial, payout));
            bySerial.remove(serial);
        }
    }

    void clear() {
        List.copyOf(values()).forEach(this::remove);
    }

    private void put(long serial, Payout payout) {
        bySerial.put(serial, payout);
        serials.put(payout.id(), serial);
    }
}
