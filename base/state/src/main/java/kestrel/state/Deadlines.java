package kestrel.state;

import static kestrel.state.RecordTable.NONE;

/** Times, each named by a key of two longs, from which the earliest can be taken. It is a binary heap in paged memory. */
public final class Deadlines {
    private static final int DUE = 0;

    /** In the heap, from 1. */
    private static final int PLACE = 1;

    public static final int BYTES = RecordTable.bytesPerRecord(PLACE + 1) + Long.BYTES;

    private final RecordTable records;
    private final LongArray heap;

    public Deadlines(Memory memory) {
        records = memory.newTable(PLACE + 1);
        heap = memory.newArray();
    }

    public int size() {
        return records.size();
    }

    /** The most that it has held. */
    public int places() {
        return records.slotLimit() - 1;
    }

    public boolean isDue(long now) {
        return records.size() > 0 && dueAt(1) <= now;
    }

    /** False if there is no such deadline. */
    public boolean isDue(long keyA, long keyB, long now) {
        int slot = records.find(keyA, keyB);
        return slot != RecordTable.NONE && records.get(slot, DUE) <= now;
    }

    /** Of the earliest, which must exist. */
    public long firstKeyA() {
        return records.keyA(slotAt(1));
    }

    public long firstKeyB() {
        return records.keyB(slotAt(1));
    }

    /** Adds the deadline, or moves it. */
    public void set(long keyA, long keyB, long due) {
        int slot = records.findOrInsert(keyA, keyB);
        int place = (int) records.get(slot, PLACE);
        records.set(slot, DUE, due);
        settle(slot, place == 0 ? records.size() : place);
    }

    /** Does nothing if there is none. */
    public void remove(long keyA, long keyB) {
        int slot = records.find(keyA, keyB);
        if (slot == NONE) {
            return;
        }
        int place = (int) records.get(slot, PLACE);
        int last = slotAt(records.size());
        heap.set(records.size(), NONE);
        records.remove(slot);
        if (last != slot) {
            settle(last, place);
        }
    }

    /** Moves a record up or down from a free place, to where it belongs. */
    private void settle(int slot, int start) {
        long due = records.get(slot, DUE);
        int place = start;
        while (place > 1 && dueAt(place / 2) > due) {
            put(slotAt(place / 2), place);
            place /= 2;
        }
        for (int child = place * 2; child <= records.size(); child = place * 2) {
            child += child < records.size() && dueAt(child + 1) < dueAt(child) ? 1 : 0;
            if (dueAt(child) >= due) {
                break;
            }
            put(slotAt(child), place);
            place = child;
        }
        put(slot, place);
    }

    private void put(int slot, int place) {
        heap.set(place, slot);
        records.set(slot, PLACE, place);
    }

    private int slotAt(int place) {
        return (int) heap.get(place);
    }

    private long dueAt(int place) {
        return records.get(slotAt(place), DUE);
    }
}
