package kestrel.state;

import kestrel.protocol.Rulebook;

/** Prototype: one table for each group of first keys, so that a thread each can change them. A slot ends in its group. */
public final class GroupedTable extends Fetchable {
    public static final int GROUPS = 4;
    private static final int BUCKET_BITS = 28;
    private static final long GROUP_BITS = 3L << BUCKET_BITS;

    private final RecordTable[] tables = new RecordTable[GROUPS];

    public GroupedTable(Memory memory, int fields) {
        for (int group = 0; group < GROUPS; group++) {
            tables[group] = (group == 0 ? memory : memory.addedIn(Rulebook.V0_4)).newTable(fields);
        }
    }

    public static int groupOf(long keyA) {
        return (int) ((keyA * 0x9E37_79B9_7F4A_7C15L) >>> 62);
    }

    public static int groupOfSlot(int slot) {
        return slot & 3;
    }

    private static int global(int local, int group) {
        return local == 0 ? 0 : local << 2 | group;
    }

    public int size() {
        return tables[0].size() + tables[1].size() + tables[2].size() + tables[3].size();
    }

    @Override
    public int slotLimit() {
        int limit = 0;
        for (RecordTable table : tables) {
            limit = Math.max(limit, table.slotLimit());
        }
        return limit << 2;
    }

    public boolean inUse(int slot) {
        return tables[slot & 3].inUse(slot >>> 2);
    }

    public int find(long keyA, long keyB) {
        int group = groupOf(keyA);
        return global(tables[group].find(keyA, keyB), group);
    }

    public int findOrInsert(long keyA, long keyB) {
        int group = groupOf(keyA);
        return tables[group].findOrInsert(keyA, keyB) << 2 | group;
    }

    public int insert(long keyA, long keyB) {
        int group = groupOf(keyA);
        return tables[group].insert(keyA, keyB) << 2 | group;
    }

    public void remove(int slot) {
        tables[slot & 3].remove(slot >>> 2);
    }

    public long keyA(int slot) {
        return tables[slot & 3].keyA(slot >>> 2);
    }

    public long keyB(int slot) {
        return tables[slot & 3].keyB(slot >>> 2);
    }

    public long get(int slot, int field) {
        return tables[slot & 3].get(slot >>> 2, field);
    }

    public void set(int slot, int field, long value) {
        tables[slot & 3].set(slot >>> 2, field, value);
    }

    public long add(int slot, int field, long delta) {
        return tables[slot & 3].add(slot >>> 2, field, delta);
    }

    public long[] edit(int slot) {
        return tables[slot & 3].edit(slot >>> 2);
    }

    public int offset(int slot) {
        return tables[slot & 3].offset(slot >>> 2);
    }

    @Override
    boolean isGivenOut(int slot) {
        return tables[slot & 3].isGivenOut(slot >>> 2);
    }

    @Override
    long homeOf(long keyA, long keyB) {
        int group = groupOf(keyA);
        return tables[group].homeOf(keyA, keyB) | (long) group << BUCKET_BITS;
    }

    @Override
    int bucketHolding(int slot) {
        return tables[slot & 3].bucketHolding(slot >>> 2) | (slot & 3) << BUCKET_BITS;
    }

    @Override
    int likelySlot(long home) {
        int group = (int) home >>> BUCKET_BITS & 3;
        return tables[group].likelySlot(home & ~GROUP_BITS) << 2 | group;
    }

    @Override
    long touchBuckets(long[] homes, int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += tables[(int) homes[i] >>> BUCKET_BITS & 3].touchBucket((int) (homes[i] & ~GROUP_BITS));
        }
        return loaded;
    }

    @Override
    long touchRecords(int[] slots, int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += tables[slots[i] & 3].touchRecord(slots[i] >>> 2);
        }
        return loaded;
    }
}
