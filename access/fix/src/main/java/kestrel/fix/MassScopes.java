package kestrel.fix;

import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * The accounts of each undecided mass cancel, by its MsgSeqNum, so that a copy covers the same ones. No later order
 * reaches funds before this is durable.
 */
final class MassScopes {
    private final Tape tape;
    private final NavigableMap<Long, Set<Long>> scopes = new TreeMap<>();

    MassScopes(Tape tape) {
        this.tape = tape;
    }

    @Nullable
    Set<Long> find(long seq) {
        return scopes.get(seq);
    }

    void put(long seq, Set<Long> accounts) {
        scopes.put(seq, accounts);
        log(seq, accounts);
    }

    /** Writes nothing, as the tape's progress says the same. */
    void dropThrough(long decidedSeq) {
        if (!scopes.isEmpty()) {
            scopes.headMap(decidedSeq, true).clear();
        }
    }

    void restate() {
        scopes.forEach(this::log);
    }

    /** Takes a record of the tape as it is loaded. */
    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            scopes.clear();
        } else if (kind == TapeRecord.MASS_SCOPE) {
            scopes.computeIfAbsent(in.varint(), _ -> new TreeSet<>()).add(in.varint());
        }
    }

    private void log(long seq, Set<Long> accounts) {
        for (long account : accounts) {
            tape.begin(TapeRecord.MASS_SCOPE).varint(seq).varint(account);
            tape.finish();
        }
    }
}
