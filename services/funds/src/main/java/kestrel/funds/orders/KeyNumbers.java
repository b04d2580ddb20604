package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** A small number for each key that has had a session, so that an order can name its key in bits that it had spare. */
public final class KeyNumbers {
    public static final int BITS = 16;

    /** A key's number is its slot. */
    private final RecordTable keys;

    /** By the session's slot. */
    private final LongArray ofSessions;

    public KeyNumbers(Memory memory) {
        keys = memory.newTable(0);
        ofSessions = memory.newArray();
    }

    public int size() {
        return keys.size();
    }

    /** Every number is below this. */
    public int limit() {
        return keys.slotLimit();
    }

    public boolean inUse(int number) {
        return keys.inUse(number);
    }

    public long keyTag(int number) {
        return keys.keyA(number);
    }

    /** Or NONE. */
    public int of(long keyTag) {
        return keys.find(keyTag, 0);
    }

    /** NONE for a session that was last attached under release 0.2.0. */
    public int ofSession(int session) {
        return (int) ofSessions.get(session);
    }

    public void give(int session, long keyTag) {
        boolean full = of(keyTag) == NONE && keys.size() == (1 << BITS) - 1;
        ofSessions.set(session, full ? NONE : keys.findOrInsert(keyTag, 0));
    }

    public void free(int number) {
        keys.remove(number);
    }
}
