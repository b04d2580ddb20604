package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.RequestRun;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Each session's epoch and remembered answers. Answers are kept in blocks of consecutive numbers, so a quiet session
 * costs one block and a busy one a lookup per block.
 *
 * <p>An answer is one long: the complement of {@code locked} if accepted, or the reason's ordinal plus one.
 */
public final class Sessions {
    public static final long UNANSWERED = 0;

    private static final int SLOT_BITS = 17;
    public static final int MAX_SLOT = (1 << SLOT_BITS) - 1;

    private static final Reason[] REASONS = Reason.values();
    private static final int BLOCK_SHIFT = 6;
    private static final int BLOCK_ANSWERS = 1 << BLOCK_SHIFT;

    private static final long NO_INDEX = Long.MAX_VALUE;

    private static final int EPOCH = 0;
    /** Answers up to this number are forgotten. */
    private static final int FLOOR = 1;

    private static final int HIGHEST = 2;
    private static final int LAST_BLOCK = 3;

    /** With its share of its block's key and bucket. */
    public static final int ANSWER_BYTES = Math.ceilDiv(RecordTable.bytesPerRecord(BLOCK_ANSWERS), BLOCK_ANSWERS);

    public final Evictions evictions;

    private final RecordTable sessions;
    private final RecordTable blocks;
    private final HeldBlocks held;

    // The last block of the session that was answered last. They are no part of the state.
    private int latestSlot;
    private long latestIndex = NO_INDEX;
    private int latestBlock;

    /** Only a guess at the block that is looked up next. */
    private int lastFound;

    public Sessions(Memory memory) {
        sessions = memory.newTable(LAST_BLOCK + 1);
        blocks = memory.newTable(BLOCK_ANSWERS);
        evictions = new Evictions(memory);
        held = new HeldBlocks(memory);
        memory.afterUndo(() -> {
            latestIndex = NO_INDEX;
            lastFound = NONE;
        });
    }

    /** Call it after a load. */
    public void buildIndex() {
        for (int block = 1; block < blocks.slotLimit(); block++) {
            if (blocks.inUse(block)) {
                held.add((int) blocks.keyA(block), blocks.keyB(block));
            }
        }
    }

    public static long accepted(long locked) {
        return ~locked;
    }

    public static long denied(Reason reason) {
        return reason.ordinal() + 1L;
    }

    public static boolean isAccepted(long answer) {
        return answer < 0;
    }

    public static long lockedOf(long answer) {
        return ~answer;
    }

    public static Reason reasonOf(long answer) {
        return REASONS[(int) answer - 1];
    }

    public static int slotOf(int shortNumber) {
        return shortNumber & MAX_SLOT;
    }

    /** Counting evictions keeps a new session's short number apart from those in old shard logs. */
    public int shortNumber(int slot) {
        return (evictions.count(slot) << SLOT_BITS | slot) & Integer.MAX_VALUE;
    }

    public int size() {
        return sessions.size();
    }

    public List<Integer> slots() {
        return IntStream.range(1, sessions.slotLimit())
                .filter(sessions::inUse)
                .boxed()
                .toList();
    }

    long rememberedAnswers() {
        return (long) blocks.size() * BLOCK_ANSWERS;
    }

    /** Those remembered beyond one block for each session, which it may need for its next number. */
    public long surplusAnswers() {
        return rememberedAnswers() - (long) sessions.size() * BLOCK_ANSWERS;
    }

    /** As {@link #surplusAnswers}, for the key of an open session. */
    public long answersOfKey(int slot) {
        return evictions.blocksOfKey(slot) * BLOCK_ANSWERS;
    }

    /** How many numbers lie between the last that the session's client has let go and the highest. */
    public long rememberedSpan(int slot) {
        return highest(slot) - sessions.get(slot, FLOOR);
    }

    public boolean holdsSeveralBlocks(int slot) {
        return held.first(slot, blockAfter(sessions.get(slot, FLOOR))) < highest(slot) >> BLOCK_SHIFT;
    }

    public int find(long keyTag, long id) {
        return sessions.find(keyTag, id);
    }

    Lookahead lookahead() {
        return new Lookahead(sessions);
    }

    Lookahead blockLookahead() {
        return new Lookahead(blocks);
    }

    int lastBlock(int slot) {
        return (int) sessions.get(slot, LAST_BLOCK);
    }

    /** Reads the place that the session's next answer is likely to take. The result means nothing. */
    long peekAtNextAnswer(int slot) {
        int block = lastBlock(slot);
        return block == NONE ? 0 : blocks.get(block, placeOf(highest(slot) + 1));
    }

    public long keyTag(int slot) {
        return sessions.keyA(slot);
    }

    public long epoch(int slot) {
        return sessions.get(slot, EPOCH);
    }

    public long highest(int slot) {
        return sessions.get(slot, HIGHEST);
    }

    public boolean isForgotten(int slot, long number) {
        return number <= sessions.get(slot, FLOOR);
    }

    public boolean wouldFreeBlock(int slot, long upTo) {
        return blockAfter(upTo) > blockAfter(sessions.get(slot, FLOOR));
    }

    public long answer(int slot, long number) {
        int block = number > highest(slot) ? NONE : findBlock(slot, number >> BLOCK_SHIFT);
        return block == NONE ? UNANSWERED : blocks.get(block, placeOf(number));
    }

    public boolean isUnanswered(int slot, long number) {
        return !isForgotten(slot, number) && answer(slot, number) == UNANSWERED;
    }

    public int attach(long keyTag, long id, long epoch) {
        int slot = find(keyTag, id);
        if (slot == NONE) {
            slot = sessions.insert(keyTag, id);
            evictions.onCreated(slot);
        }
        sessions.set(slot, EPOCH, epoch);
        evictions.onAttached(slot, keyTag);
        return slot;
    }

    public void remember(int slot, long number, long answer) {
        if (slot != latestSlot
                || number >> BLOCK_SHIFT != latestIndex
                || number - RequestRun.WINDOW > sessions.get(slot, FLOOR)) {
            moveTo(slot, number);
        }
        sessions.set(slot, HIGHEST, Math.max(number, highest(slot)));
        blocks.set(latestBlock, placeOf(number), answer);
    }

    /** As {@link #remember(int, long, long)} for each, but with one write to each row. There is at least one. */
    public void remember(Acceptances all) {
        int slot = all.slot();
        long last = all.numbers[all.count() - 1];
        if (last - RequestRun.WINDOW > sessions.get(slot, FLOOR)) {
            // The window slides, and frees blocks between those that are opened.
            for (int i = 0; i < all.count(); i++) {
                remember(slot, all.numbers[i], accepted(all.locks[i]));
            }
            return;
        }
        for (int next = 0; next < all.count(); ) {
            next = rememberInBlock(slot, all, next);
        }
        sessions.set(slot, HIGHEST, Math.max(last, highest(slot)));
    }

    public void forget(int slot, long upTo) {
        removeBlocksBelow(slot, blockAfter(upTo));
        sessions.set(slot, FLOOR, upTo);
    }

    /** The record stays until it is evicted, first in line, so that a delayed message cannot start it anew. */
    public void close(int slot) {
        removeBlocksBelow(slot, Long.MAX_VALUE);
        sessions.set(slot, FLOOR, highest(slot));
        evictions.onClosed(slot);
    }

    public void evict(int slot) {
        removeBlocksBelow(slot, Long.MAX_VALUE);
        evictions.onEvicted(slot);
        sessions.remove(slot);
    }

    private static long blockAfter(long number) {
        return (number + 1) >> BLOCK_SHIFT;
    }

    private int findBlock(int slot, long index) {
        lastFound = blocks.find(slot, index, lastFound);
        return lastFound;
    }

    /** Returns the index of the first that belongs to a later block. */
    private int rememberInBlock(int slot, Acceptances all, int first) {
        long number = all.numbers[first];
        if (slot != latestSlot || number >> BLOCK_SHIFT != latestIndex) {
            moveTo(slot, number);
        }
        long last = Math.min(number | (BLOCK_ANSWERS - 1), all.numbers[all.count() - 1]);
        long row = blocks.editFields(latestBlock, placeOf(number), placeOf(last));
        int next = first;
        for (; next < all.count() && all.numbers[next] <= last; next++) {
            RecordTable.setField(row, placeOf(all.numbers[next]), accepted(all.locks[next]));
        }
        return next;
    }

    private static int placeOf(long number) {
        return (int) number & (BLOCK_ANSWERS - 1);
    }

    /** Slides the window up to the number, and makes its block the latest. */
    private void moveTo(int slot, long number) {
        if (number > highest(slot) && number - RequestRun.WINDOW > sessions.get(slot, FLOOR)) {
            forget(slot, number - RequestRun.WINDOW);
        }
        int last = lastBlock(slot);
        latestSlot = slot;
        latestIndex = number >> BLOCK_SHIFT;
        latestBlock = last != NONE && blocks.keyB(last) == latestIndex ? last : openBlock(slot, latestIndex);
    }

    private int openBlock(int slot, long index) {
        int known = blocks.size();
        int block = blocks.findOrInsert(slot, index);
        held.add(slot, index);
        sessions.set(slot, LAST_BLOCK, block);
        evictions.addBlocks(slot, blocks.size() - known);
        evictions.onActive(slot);
        return block;
    }

    private void removeBlocksBelow(int slot, long limit) {
        for (long index = held.first(slot, blockAfter(sessions.get(slot, FLOOR)));
                index < limit;
                index = held.first(slot, index)) {
            int block = blocks.find(slot, index);
            Invariant.check(block != NONE, "a session's answers lie within its window");
            blocks.remove(block);
            held.remove(slot, index);
            evictions.addBlocks(slot, -1);
            if (block == sessions.get(slot, LAST_BLOCK)) {
                sessions.set(slot, LAST_BLOCK, NONE);
                latestIndex = NO_INDEX;
            }
        }
    }
}
