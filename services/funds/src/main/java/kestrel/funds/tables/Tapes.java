package kestrel.funds.tables;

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

/** The tapes, by key and name. Their bytes lie in blocks, found by the tape's slot and the block's number. */
public final class Tapes {
    private static final int BLOCK_WORDS = 64;
    private static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

    private static final int WRITER = 0;
    private static final int GENERATION = 1;
    private static final int START = 2;
    private static final int SEALED = 3;
    private static final int END = 4;

    private static final int USED_MICROS = 0;
    private static final int IDLE = 1;

    private final RecordTable tapes;
    private final RecordTable blocks;
    private final Lookahead lookahead;
    /** By the tape's slot. All zero for a tape that no gateway has opened since release 0.2.0. */
    private final LongArray uses;

    private final RecordTable keysWithLosses;
    /** By the tape's slot, the length up to which room is kept for it. */
    private final LongArray claims;

    public Tapes(Memory memory) {
        tapes = memory.newTable(END + 1);
        blocks = memory.newTable(BLOCK_WORDS);
        lookahead = new Lookahead(blocks);
        uses = memory.addedIn(Rulebook.V0_3).newArray(IDLE + 1);
        keysWithLosses = memory.addedIn(Rulebook.V0_3).newTable(1);
        claims = memory.addedIn(Rulebook.V0_6_0).newArray();
    }

    public int size() {
        return tapes.size();
    }

    public long bytes() {
        return (long) blocks.size() * BLOCK_BYTES;
    }

    public int find(long keyTag, long name) {
        return tapes.find(keyTag, name);
    }

    public IntStream slots() {
        return IntStream.range(1, tapes.slotLimit()).filter(tapes::inUse);
    }

    public long keyTag(int tape) {
        return tapes.keyA(tape);
    }

    public long writer(int tape) {
        return tapes.get(tape, WRITER);
    }

    public long generation(int tape) {
        return tapes.get(tape, GENERATION);
    }

    public long start(int tape) {
        return tapes.get(tape, START);
    }

    public long end(int tape) {
        return tapes.get(tape, END);
    }

    public long length(int tape) {
        return end(tape) - start(tape);
    }

    public long claim(int tape) {
        return claims.get(tape);
    }

    public void setClaim(int tape, long bytes) {
        claims.set(tape, bytes);
    }

    /** The room that is kept for it beyond its length. */
    public long keptBytes(int tape) {
        return Math.max(0, claim(tape) - length(tape));
    }

    public long usedMicros(int tape) {
        return uses.get(tape, USED_MICROS);
    }

    public boolean isIdle(int tape) {
        return uses.get(tape, IDLE) != 0;
    }

    public boolean hasLostTapes(long keyTag) {
        return keysWithLosses.find(keyTag, 0) != NONE;
    }

    public long sealed(int tape) {
        return tapes.get(tape, SEALED);
    }

    public void noteUse(int tape, long micros, boolean idle) {
        uses.set(tape, USED_MICROS, micros);
        uses.set(tape, IDLE, idle ? 1 : 0);
    }

    public void evict(int tape) {
        keysWithLosses.findOrInsert(keyTag(tape), 0);
        remove(tape);
    }

    public int open(long keyTag, long name, long writer) {
        int tape = tapes.findOrInsert(keyTag, name);
        tapes.set(tape, WRITER, writer);
        tapes.set(tape, GENERATION, generation(tape) + (writer | 1));
        long sealed = tapes.get(tape, SEALED);
        removeBlocks(tape, Math.ceilDiv(sealed, BLOCK_BYTES), Math.ceilDiv(end(tape), BLOCK_BYTES));
        tapes.set(tape, END, sealed);
        return tape;
    }

    /** Does not consume {@code bytes}. */
    public void append(int tape, Decoder bytes) {
        long position = end(tape);
        for (int from = bytes.offset(), limit = from + bytes.remaining(); from < limit; ) {
            int block = blocks.findOrInsert(tape, position / BLOCK_BYTES);
            do {
                blocks.set(block, wordOf(position), Bytes.getLong(bytes.array(), from));
                from += Long.BYTES;
                position += Long.BYTES;
            } while (from < limit && position % BLOCK_BYTES != 0);
        }
        tapes.set(tape, END, position);
    }

    public void seal(int tape, long start) {
        tapes.set(tape, SEALED, end(tape));
        if (start > start(tape)) {
            removeBlocks(tape, start(tape) / BLOCK_BYTES, start / BLOCK_BYTES);
            tapes.set(tape, START, start);
        }
    }

    public void read(int tape, long from, long to, Encoder out) {
        int block = NONE;
        for (long position = from; position < to; position += Long.BYTES) {
            if (block == NONE || position % BLOCK_BYTES == 0) {
                block = blocks.find(tape, position / BLOCK_BYTES);
            }
            out.i64(blocks.get(block, wordOf(position)));
        }
    }

    public void remove(int tape) {
        removeBlocks(tape, start(tape) / BLOCK_BYTES, Math.ceilDiv(end(tape), BLOCK_BYTES));
        tapes.remove(tape);
        if (claim(tape) != 0) {
            setClaim(tape, 0);
        }
    }

    private void removeBlocks(int tape, long first, long limit) {
        for (long number = first; number < limit; number++) {
            if ((number - first) % Lookahead.GROUP == 0) {
                prefetch(tape, number, limit);
            }
            blocks.remove(blocks.find(tape, number));
        }
    }

    private void prefetch(int tape, long first, long limit) {
        for (long number = first; number < Math.min(limit, first + Lookahead.GROUP); number++) {
            lookahead.addKey(tape, number);
        }
        lookahead.fetchBuckets();
        lookahead.fetchRecords();
        lookahead.clear();
    }

    private static int wordOf(long position) {
        return (int) (position % BLOCK_BYTES) / Long.BYTES;
    }
}
