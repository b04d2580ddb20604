package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Which session goes when there are too many, or loses its answers when they remember too much. Each key's open sessions are listed from
 * the longest idle, and the key that holds the most pays, so a key that floods the table evicts only its own.
 */
public final class Evictions {
    // The fields of a key.
    private static final int SESSIONS = 0;
    private static final int BLOCKS = 1;

    // The fields of a node, which is a session's slot or the head of a ring. A head's NEWER is the longest idle.
    private static final int OLDER = 0;
    private static final int NEWER = 1;
    /** NONE for a closed session. */
    private static final int KEY = 2;
    /** Evictions from the slot. */
    private static final int COUNT = 3;

    /** Bounds the search for a session that has no client. */
    private static final int MOST_PASSED = 4096;

    private final RecordTable keys;
    private final LongArray nodes;

    Evictions(Memory memory) {
        keys = memory.newTable(BLOCKS + 1);
        nodes = memory.newArray(COUNT + 1);
    }

    int count(int session) {
        return (int) nodes.get(session, COUNT);
    }

    /** The session that makes room for a new one of this key. Closed ones go first, as they have nothing to lose, and attached ones last. */
    public int victimForSession(long keyTag, IntPredicate isAttached) {
        int closed = newer(head(NONE));
        if (closed != NONE) {
            return closed;
        }
        int longestIdle = newer(head(heaviest(key -> keys.get(key, SESSIONS), keyTag)));
        for (int session = longestIdle, passed = 0;
                session != NONE && passed < MOST_PASSED;
                session = nextOfKey(session), passed++) {
            if (!isAttached.test(session)) {
                return session;
            }
        }
        return longestIdle;
    }

    /** Of the key with the most blocks beyond one for each session. */
    public int longestIdleWithMostAnswers(long keyTagOnTies) {
        return newer(head(heaviest(this::surplusBlocks, keyTagOnTies)));
    }

    /** The open session's key's next less idle one, or NONE. */
    public int nextOfKey(int session) {
        return newer(session) == head(keyOf(session)) ? NONE : newer(session);
    }

    /** Those that have an open session. */
    public int keyCount() {
        return keys.size();
    }

    long blocksOfKey(int session) {
        return surplusBlocks(keyOf(session));
    }

    void onCreated(int session) {
        linkAfter(head(NONE), session);
    }

    void onAttached(int session, long keyTag) {
        if (keyOf(session) == NONE) {
            int key = keys.findOrInsert(keyTag, 0);
            if (keys.add(key, SESSIONS, 1) == 1) {
                join(head(key), head(key));
            }
            nodes.set(session, KEY, key);
        }
        onActive(session);
    }

    void onActive(int session) {
        unlink(session);
        linkAfter(older(head(keyOf(session))), session);
    }

    void addBlocks(int session, int blocks) {
        keys.add(keyOf(session), BLOCKS, blocks);
    }

    /** The session must hold no blocks. Those closed longest ago are evicted first. */
    void onClosed(int session) {
        leaveKey(session);
        linkAfter(older(head(NONE)), session);
    }

    void onEvicted(int session) {
        leaveKey(session);
        nodes.add(session, COUNT, 1);
    }

    /** Reads every key that has an open session. Keys are few, since only operators make them. */
    private int heaviest(IntToLongFunction weight, long keyTagOnTies) {
        int heaviest = keys.find(keyTagOnTies, 0);
        for (int key = 1; key < keys.slotLimit(); key++) {
            if (weight.applyAsLong(key) > weight.applyAsLong(heaviest)) {
                heaviest = key;
            }
        }
        return heaviest;
    }

    private long surplusBlocks(int key) {
        return keys.get(key, BLOCKS) - keys.get(key, SESSIONS);
    }

    private void leaveKey(int session) {
        unlink(session);
        int key = keyOf(session);
        nodes.set(session, KEY, NONE);
        if (key != NONE && keys.add(key, SESSIONS, -1) == 0) {
            keys.remove(key);
        }
    }

    /** Closed sessions are in the ring of node 0, which is empty while the memory is. */
    private static int head(int key) {
        return key == NONE ? NONE : Sessions.MAX_SLOT + key;
    }

    private int keyOf(int session) {
        return (int) nodes.get(session, KEY);
    }

    private int older(int node) {
        return (int) nodes.get(node, OLDER);
    }

    private int newer(int node) {
        return (int) nodes.get(node, NEWER);
    }

    private void unlink(int node) {
        join(older(node), newer(node));
    }

    private void linkAfter(int older, int node) {
        join(node, newer(older));
        join(older, node);
    }

    private void join(int older, int newer) {
        nodes.set(older, NEWER, newer);
        nodes.set(newer, OLDER, older);
    }
}
