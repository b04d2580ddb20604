package kestrel.funds.fixstore;

import static kestrel.state.RecordTable.NONE;

import java.util.stream.IntStream;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/** The session stores, by key and name. Their bytes lie in blocks, found by the session store's slot and the block's number. */
public final class SessionStores {
    private static final int BLOCK_WORDS = 64;
    private static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

    /** A trim of more blocks than this frees them a few with each later seal, of any session store. */
    private static final int MOST_FREED_AT_ONCE = 1024;

    private static final int FREED_PER_SEAL = 64;

    // The blocks that a trim has yet to free: their session store, the first one's number, and how many they are.
    private static final int TRIMMED_STORE = 0;
    private static final int FIRST_TRIMMED = 1;
    private static final int TRIMMED = 2;

    private static final int WRITER = 0;
    private static final int GENERATION = 1;
    private static final int START = 2;
    private static final int SEALED = 3;
    private static final int END = 4;

    private static final int USED_MICROS = 0;
    private static final int IDLE = 1;

    private final RecordTable sessionStores;
    private final RecordTable blocks;
    private final Lookahead lookahead;
    /** By the session store's slot. All zero for a session store that no gateway has opened since release 0.2.0. */
    private final LongArray uses;

    private final RecordTable keysWithLosses;
    /** By the session store's slot, the length up to which room is kept for it. */
    private final LongArray claims;

    /** A busy session trims 10,000 blocks every few seconds, and to free them at once would hold up every order for milliseconds. */
    private final LongArray trim;

    private final Rules rules;

    public SessionStores(Memory memory, Rules rules) {
        this.rules = rules;
        trim = memory.addedIn(Rulebook.V0_7).newArray();
        sessionStores = memory.newTable(END + 1);
        blocks = memory.newTable(BLOCK_WORDS);
        lookahead = new Lookahead(blocks);
        uses = memory.addedIn(Rulebook.V0_3).newArray(IDLE + 1);
        keysWithLosses = memory.addedIn(Rulebook.V0_3).newTable(1);
        claims = memory.addedIn(Rulebook.V0_6_0).newArray();
    }

    public int size() {
        return sessionStores.size();
    }

    public long bytes() {
        return (blocks.size() - trim.get(TRIMMED)) * BLOCK_BYTES;
    }

    public int find(long keyTag, long name) {
        return sessionStores.find(keyTag, name);
    }

    public IntStream slots() {
        return IntStream.range(1, sessionStores.slotLimit()).filter(sessionStores::inUse);
    }

    public long keyTag(int sessionStore) {
        return sessionStores.keyA(sessionStore);
    }

    public long writer(int sessionStore) {
        return sessionStores.get(sessionStore, WRITER);
    }

    public long generation(int sessionStore) {
        return sessionStores.get(sessionStore, GENERATION);
    }

    public long start(int sessionStore) {
        return sessionStores.get(sessionStore, START);
    }

    public long end(int sessionStore) {
        return sessionStores.get(sessionStore, END);
    }

    public long length(int sessionStore) {
        return end(sessionStore) - start(sessionStore);
    }

    public long claim(int sessionStore) {
        return claims.get(sessionStore);
    }

    public void setClaim(int sessionStore, long bytes) {
        claims.set(sessionStore, bytes);
    }

    /** The room that is kept for it beyond its length. */
    public long keptBytes(int sessionStore) {
        return Math.max(0, claim(sessionStore) - length(sessionStore));
    }

    public long usedMicros(int sessionStore) {
        return uses.get(sessionStore, USED_MICROS);
    }

    public boolean isIdle(int sessionStore) {
        return uses.get(sessionStore, IDLE) != 0;
    }

    public boolean hasLostSessionStores(long keyTag) {
        return keysWithLosses.find(keyTag, 0) != NONE;
    }

    public long sealed(int sessionStore) {
        return sessionStores.get(sessionStore, SEALED);
    }

    public void noteUse(int sessionStore, long micros, boolean idle) {
        uses.set(sessionStore, USED_MICROS, micros);
        uses.set(sessionStore, IDLE, idle ? 1 : 0);
    }

    public void evict(int sessionStore) {
        keysWithLosses.findOrInsert(keyTag(sessionStore), 0);
        remove(sessionStore);
    }

    public int open(long keyTag, long name, long writer) {
        int sessionStore = sessionStores.findOrInsert(keyTag, name);
        sessionStores.set(sessionStore, WRITER, writer);
        sessionStores.set(sessionStore, GENERATION, generation(sessionStore) + (writer | 1));
        long sealed = sessionStores.get(sessionStore, SEALED);
        removeBlocks(sessionStore, Math.ceilDiv(sealed, BLOCK_BYTES), Math.ceilDiv(end(sessionStore), BLOCK_BYTES));
        sessionStores.set(sessionStore, END, sealed);
        return sessionStore;
    }

    /** Does not consume {@code bytes}. */
    public void append(int sessionStore, Decoder bytes) {
        long position = end(sessionStore);
        for (int from = bytes.offset(), limit = from + bytes.remaining(); from < limit; ) {
            long block = blocks.edit(blocks.findOrInsert(sessionStore, position / BLOCK_BYTES));
            do {
                RecordTable.setField(block, wordOf(position), Bytes.getLong(bytes.array(), from));
                from += Long.BYTES;
                position += Long.BYTES;
            } while (from < limit && position % BLOCK_BYTES != 0);
        }
        sessionStores.set(sessionStore, END, position);
    }

    public void seal(int sessionStore, long start) {
        sessionStores.set(sessionStore, SEALED, end(sessionStore));
        freeTrimmed(FREED_PER_SEAL);
        if (start <= start(sessionStore)) {
            return;
        }
        long first = start(sessionStore) / BLOCK_BYTES;
        long limit = start / BLOCK_BYTES;
        if (limit - first > MOST_FREED_AT_ONCE && rules.trimSessionStoresGradually()) {
            freeTrimmed(Long.MAX_VALUE);
            trim.set(TRIMMED_STORE, sessionStore);
            trim.set(FIRST_TRIMMED, first);
            trim.set(TRIMMED, limit - first);
        } else {
            removeBlocks(sessionStore, first, limit);
        }
        sessionStores.set(sessionStore, START, start);
    }

    private void freeTrimmed(long mostBlocks) {
        long count = Math.min(mostBlocks, trim.get(TRIMMED));
        if (count > 0) {
            long limit = trim.add(FIRST_TRIMMED, count);
            trim.add(TRIMMED, -count);
            removeBlocks((int) trim.get(TRIMMED_STORE), limit - count, limit);
        }
    }

    /** With those that have been trimmed, and not yet freed. */
    int heldBlocks() {
        return blocks.size();
    }

    public void read(int sessionStore, long from, long to, Encoder out) {
        for (long position = from; position < to; ) {
            long block = blocks.read(blocks.find(sessionStore, position / BLOCK_BYTES));
            do {
                out.i64(RecordTable.field(block, wordOf(position)));
                position += Long.BYTES;
            } while (position < to && position % BLOCK_BYTES != 0);
        }
    }

    public void remove(int sessionStore) {
        if (trim.get(TRIMMED_STORE) == sessionStore) {
            freeTrimmed(Long.MAX_VALUE);
        }
        removeBlocks(sessionStore, start(sessionStore) / BLOCK_BYTES, Math.ceilDiv(end(sessionStore), BLOCK_BYTES));
        sessionStores.remove(sessionStore);
        if (claim(sessionStore) != 0) {
            setClaim(sessionStore, 0);
        }
    }

    private void removeBlocks(int sessionStore, long first, long limit) {
        for (long number = first; number < limit; number++) {
            if ((number - first) % Lookahead.GROUP == 0) {
                prefetch(sessionStore, number, limit);
            }
            blocks.remove(blocks.find(sessionStore, number));
        }
    }

    private void prefetch(int sessionStore, long first, long limit) {
        for (long number = first; number < Math.min(limit, first + Lookahead.GROUP); number++) {
            lookahead.addKey(sessionStore, number);
        }
        lookahead.fetchBuckets();
        lookahead.fetchRecords();
        lookahead.clear();
    }

    private static int wordOf(long position) {
        return (int) (position % BLOCK_BYTES) / Long.BYTES;
    }
}
