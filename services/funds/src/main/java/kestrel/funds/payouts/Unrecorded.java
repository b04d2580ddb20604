package kestrel.funds.payouts;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.state.Memory;

/**
 * The withdrawals, or the failed rows, that the funds log has and the witness is not known to have. They are numbered, so that an undo
 * keeps their order. The numbers differ between members.
 */
final class Unrecorded<T> {
    private final Memory memory;
    private final NavigableMap<Long, T> bySerial = new TreeMap<>();
    private final Map<T, Long> serials = new HashMap<>();
    private long lastSerial;

    Unrecorded(Memory memory) {
        this.memory = memory;
    }

    /** Oldest first. */
    Collection<T> values() {
        return bySerial.values();
    }

    boolean isEmpty() {
        return bySerial.isEmpty();
    }

    T oldest() {
        return bySerial.firstEntry().getValue();
    }

    long lastSerial() {
        return lastSerial;
    }

    boolean hasAnyUpTo(long serial) {
        return bySerial.floorKey(serial) != null;
    }

    boolean contains(T item) {
        return serials.containsKey(item);
    }

    void add(T item) {
        if (!contains(item)) {
            memory.onUndo(() -> bySerial.remove(serials.remove(item)));
            put(++lastSerial, item);
        }
    }

    void remove(T item) {
        Long serial = serials.remove(item);
        if (serial != null) {
            memory.onUndo(() -> put(serial, item));
            bySerial.remove(serial);
        }
    }

    void clear() {
        List.copyOf(values()).forEach(this::remove);
    }

    private void put(long serial, T item) {
        bySerial.put(serial, item);
        serials.put(item, serial);
    }
}
