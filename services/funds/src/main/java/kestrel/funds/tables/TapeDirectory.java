package kestrel.funds.tables;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Which other partitions have a key's tape of a name, so that a new session can be told from one whose partition is away. It may
 * name too many, and forgets none.
 */
public final class TapeDirectory {
    public static final int MAX_NAMES_OF_KEY = 1 << 14;
    private static final int MAX_NAMES = 1 << 18;

    /** A bit for each. In a key's row they hold for every name. */
    private static final int PARTITIONS = 0;

    private static final int NAMES = 1;
    private static final int IS_OLD = 2;

    private final RecordTable names;
    private final RecordTable keys;

    public TapeDirectory(Memory memory) {
        names = memory.newTable(PARTITIONS + 1);
        keys = memory.newTable(IS_OLD + 1);
    }

    /** For a key from release 0.5.0 or earlier. Those noted nothing, but chose a tape's partition by its name alone. */
    public void inherit(long keyTag) {
        keys.set(keys.findOrInsert(keyTag, 0), IS_OLD, 1);
    }

    /** A bit for each partition that may have the tape. */
    public long partitionsOf(long keyTag, long name, int firstPartitions) {
        int key = keys.find(keyTag, 0);
        return names.get(names.find(keyTag, name), PARTITIONS)
                | keys.get(key, PARTITIONS)
                | keys.get(key, IS_OLD) << Math.floorMod(name, firstPartitions);
    }

    public void note(long keyTag, long name, int partition) {
        int key = keys.findOrInsert(keyTag, 0);
        int row = names.find(keyTag, name);
        if (row == NONE && keys.get(key, NAMES) < MAX_NAMES_OF_KEY && names.size() < MAX_NAMES) {
            keys.set(key, NAMES, keys.get(key, NAMES) + 1);
            row = names.findOrInsert(keyTag, name);
        }
        if (row == NONE) {
            keys.set(key, PARTITIONS, keys.get(key, PARTITIONS) | 1L << partition);
        } else {
            names.set(row, PARTITIONS, names.get(row, PARTITIONS) | 1L << partition);
        }
    }
}
