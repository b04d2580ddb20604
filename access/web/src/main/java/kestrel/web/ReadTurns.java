package kestrel.web;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the reads that one key's WebSockets on a thread have open in funds. Those beyond the bound take turns. A socket with none
 * open may always start one, so that reads which wait for a dead shard hold up no other socket.
 */
final class ReadTurns {
    interface Reader {
        /** It should now ask again. */
        void onTurn();
    }

    private static final class KeyReads {
        final SequencedSet<Reader> waiting = new LinkedHashSet<>();
        int open;
    }

    private final Map<String, KeyReads> keys = new HashMap<>();
    private final int mostOpen;
    private boolean isTurn;

    ReadTurns(int mostOpen) {
        this.mostOpen = mostOpen;
    }

    /** After a false, the reader is told of its turn. */
    boolean tryStart(String keyId, Reader reader, boolean hasNoneOpen) {
        KeyReads key = keys.computeIfAbsent(keyId, _ -> new KeyReads());
        boolean starts = hasNoneOpen || isTurn || (key.open < mostOpen && key.waiting.isEmpty());
        isTurn = false;
        if (starts) {
            key.open++;
        } else {
            key.waiting.add(reader);
        }
        return starts;
    }

    void onEnded(String keyId) {
        KeyReads key = keys.get(keyId);
        if (key == null) {
            throw new IllegalStateException("only a read that has started ends");
        }
        key.open--;
        while (key.open < mostOpen && !key.waiting.isEmpty()) {
            isTurn = true;
            key.waiting.removeFirst().onTurn();
            isTurn = false;
        }
        if (key.open == 0) {
            keys.remove(keyId);
        }
    }

    void forget(String keyId, Reader reader) {
        KeyReads key = keys.get(keyId);
        if (key != null) {
            key.waiting.remove(reader);
        }
    }
}
