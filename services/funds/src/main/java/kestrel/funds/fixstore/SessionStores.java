package kestrel.funds.fixstore;

import static kestrel.state.RecordTable.NONE;

import java.util.stream.IntStream;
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

    /** A trim of more blocks than this frees them a few with each of the session store's later seals. */
    private static final int MOST_FREED_AT_ONCE = 1024;

    /** Or twice what the seal's block takes, so that the work is spread over half the time to the next trim. */
    private static final int LEAST_FREED_PER_SEAL = 4;

    /** Of all session stores. No limit counts these blocks, and a session that has fallen quiet is slow to free its own. */
    private static final int MOST_UNFREED = (64 << 20) / BLOCK_BYTES;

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

    /**
     * By the session store's slot, how many blocks before its start have yet to be freed. The row of {@code NONE} has their sum. A busy
     * session trims 10,000 every few seconds, and to free them together would hold up every order for milliseconds.
     */
    private final LongArray unfreed;

    private final Rules rules;

    public SessionStores(Memory memory, Rules rules) {
        this.rules = rules;
        unfreed = memory.addedIn(Rulebook.V0_7).newArray();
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
        return (blocks.size() - unfreed.get(NONE)) * BLOCK_BYTES;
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
        prefetch(sessionStore, position / BLOCK_BYTES, Math.ceilDiv(position + bytes.remaining(), BLOCK_BYTES));
        for (int from = bytes.offset(), limit = from + bytes.remaining(); from < limit; ) {
            int words = Math.min(BLOCK_WORDS - wordOf(position), Math.ceilDiv(limit - from, Long.BYTES));
            int block = blocks.findOrInsert(sessionStore, position / BLOCK_BYTES);
            blocks.setFields(block, wordOf(position), words, bytes.array(), from);
            from += words * Long.BYTES;
            position += (long) words * Long.BYTES;
        }
        sessionStores.set(sessionStore, END, position);
    }

    public void seal(int sessionStore, long start) {
        long added = Math.ceilDiv(end(sessionStore) - sealed(sessionStore), BLOCK_BYTES);
        sessionStores.set(sessionStore, SEALED, end(sessionStore));
        freeTrimmed(sessionStore, Math.max(LEAST_FREED_PER_SEAL, 2 * added));
        if (start <= start(sessionStore)) {
            return;
        }
        long first = start(sessionStore) / BLOCK_BYTES;
        long count = start / BLOCK_BYTES - first;
        if (count > MOST_FREED_AT_ONCE
                && unfreed.get(NONE) + count <= MOST_UNFREED
                && rules.trimSessionStoresGradually()) {
            unfreed.add(sessionStore, count);
            unfreed.add(NONE, count);
        } else {
            freeTrimmed(sessionStore, Long.MAX_VALUE);
            removeBlocks(sessionStore, first, first + count);
        }
        sessionStores.set(sessionStore, START, start);
    }

    private void freeTrimmed(int sessionStore, long mostBlocks) {
        long count = Math.min(mostBlocks, unfreed.get(sessionStore));
        if (count > 0) {
            long first = start(sessionStore) / BLOCK_BYTES - unfreed.get(sessionStore);
            unfreed.add(sessionStore, -count);
            unfreed.add(NONE, -count);
            removeBlocks(sessionStore, first, first + count);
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
        freeTrimmed(sessionStore, Long.MAX_VALUE);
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
