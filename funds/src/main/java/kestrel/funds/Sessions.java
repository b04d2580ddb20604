package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Reason;
import kestrel.protocol.funds.RequestRun;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Each session's epoch and remembered answers. Answers are kept in blocks of consecutive numbers, so a quiet session
 * costs one block and a busy one a lookup per block. Sessions are listed from the longest idle, for eviction.
 *
 * <p>An answer is one long: the complement of {@code locked} if accepted, or the reason's ordinal plus one.
 */
final class Sessions {
    static final long UNANSWERED = 0;

    private static final int SLOT_BITS = 17;
    static final int MAX_SLOT = (1 << SLOT_BITS) - 1;

    private static final Reason[] REASONS = Reason.values();
    private static final int BLOCK_SHIFT = 6;
    private static final int BLOCK_ANSWERS = 1 << BLOCK_SHIFT;

    private static final int EPOCH = 0;
    /** Answers up to this number are forgotten. */
    private static final int FLOOR = 1;

    private static final int HIGHEST = 2;
    private static final int LAST_BLOCK = 3;
    // A ring through the unused slot NONE, whose NEWER is the longest idle.
    private static final int OLDER = 4;
    private static final int NEWER = 5;

    private final RecordTable sessions;
    private final RecordTable blocks;
    /** Evictions from each slot. They keep a new session's short number apart from those in old shard logs. */
    private final LongArray evictions;

    Sessions(Memory memory) {
        sessions = memory.newTable(NEWER + 1);
        blocks = memory.newTable(BLOCK_ANSWERS);
        evictions = memory.newArray();
    }

    static long accepted(long locked) {
        return ~locked;
    }

    static long denied(Reason reason) {
        return reason.ordinal() + 1L;
    }

    static boolean isAccepted(long answer) {
        return answer < 0;
    }

    static long lockedOf(long answer) {
        return ~answer;
    }

    static Reason reasonOf(long answer) {
        return REASONS[(int) answer - 1];
    }

    static int slotOf(int shortNumber) {
        return shortNumber & MAX_SLOT;
    }

    int shortNumber(int slot) {
        return ((int) evictions.get(slot) << SLOT_BITS | slot) & Integer.MAX_VALUE;
    }

    int size() {
        return sessions.size();
    }

    long rememberedAnswers() {
        return (long) blocks.size() * BLOCK_ANSWERS;
    }

    int find(long keyTag, long id) {
        return sessions.find(keyTag, id);
    }

    int longestIdle() {
        return (int) sessions.get(NONE, NEWER);
    }

    long epoch(int slot) {
        return sessions.get(slot, EPOCH);
    }

    long highest(int slot) {
        return sessions.get(slot, HIGHEST);
    }

    boolean isForgotten(int slot, long number) {
        return number <= sessions.get(slot, FLOOR);
    }

    boolean wouldFreeBlock(int slot, long upTo) {
        return blockAfter(upTo) > blockAfter(sessions.get(slot, FLOOR));
    }

    long answer(int slot, long number) {
        int block = number > highest(slot) ? NONE : blocks.find(slot, number >> BLOCK_SHIFT);
        return block == NONE ? UNANSWERED : blocks.get(block, (int) number & (BLOCK_ANSWERS - 1));
    }

    int attach(long keyTag, long id, long epoch) {
        int slot = find(keyTag, id);
        if (slot == NONE) {
            slot = sessions.insert(keyTag, id);
            linkAfter(NONE, slot);
        }
        sessions.set(slot, EPOCH, epoch);
        markActive(slot);
        return slot;
    }

    void remember(int slot, long number, long answer) {
        if (number > highest(slot)) {
            if (!isForgotten(slot, number - RequestRun.WINDOW)) {
                forget(slot, number - RequestRun.WINDOW);
            }
            sessions.set(slot, HIGHEST, number);
        }
        int block = (int) sessions.get(slot, LAST_BLOCK);
        if (block == NONE || blocks.keyB(block) != number >> BLOCK_SHIFT) {
            block = blocks.findOrInsert(slot, number >> BLOCK_SHIFT);
            sessions.set(slot, LAST_BLOCK, block);
            markActive(slot);
        }
        blocks.set(block, (int) number & (BLOCK_ANSWERS - 1), answer);
    }

    void forget(int slot, long upTo) {
        removeBlocksBelow(slot, blockAfter(upTo));
        sessions.set(slot, FLOOR, upTo);
    }

    /** The record stays until it is evicted, first in line, so that a delayed message cannot start it anew. */
    void close(int slot) {
        removeBlocksBelow(slot, Long.MAX_VALUE);
        sessions.set(slot, FLOOR, highest(slot));
        unlink(slot);
        linkAfter(NONE, slot);
    }

    void evict(int slot) {
        removeBlocksBelow(slot, Long.MAX_VALUE);
        unlink(slot);
        sessions.remove(slot);
        evictions.add(slot, 1);
    }

    private static long blockAfter(long number) {
        return (number + 1) >> BLOCK_SHIFT;
    }

    private void removeBlocksBelow(int slot, long limit) {
        long end = Math.min(limit, (highest(slot) >> BLOCK_SHIFT) + 1);
        for (long index = blockAfter(sessions.get(slot, FLOOR)); index < end; index++) {
            int block = blocks.find(slot, index);
            if (block != NONE) {
                blocks.remove(block);
                if (block == sessions.get(slot, LAST_BLOCK)) {
                    sessions.set(slot, LAST_BLOCK, NONE);
                }
            }
        }
    }

    private void markActive(int slot) {
        unlink(slot);
        linkAfter((int) sessions.get(NONE, OLDER), slot);
    }

    private void unlink(int slot) {
        join((int) sessions.get(slot, OLDER), (int) sessions.get(slot, NEWER));
    }

    private void linkAfter(int older, int slot) {
        join(slot, (int) sessions.get(older, NEWER));
        join(older, slot);
    }

    private void join(int older, int newer) {
        sessions.set(older, NEWER, newer);
        sessions.set(newer, OLDER, older);
    }
}
