package kestrel.fix;

import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * Records in the session store which accounts each undecided mass cancel covers, by its MsgSeqNum, so that a resend of
 * it after a failover covers the same ones. No later order reaches funds before this is durable.
 */
final class MassScopes {
    private final SessionStore sessionStore;
    private final NavigableMap<Long, Set<Long>> scopes = new TreeMap<>();

    MassScopes(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    @Nullable
    Set<Long> find(long seq) {
        return scopes.get(seq);
    }

    void put(long seq, Set<Long> accounts) {
        scopes.put(seq, accounts);
        log(seq, accounts);
    }

    /** Writes nothing, as the session store's progress says the same. */
    void dropThrough(long decidedSeq) {
        if (!scopes.isEmpty()) {
            scopes.headMap(decidedSeq, true).clear();
        }
    }

    /** Writes nothing, since a scope that outlives its mass cancel does no harm. */
    void dropIf(LongPredicate isAnswered) {
        scopes.keySet().removeIf(isAnswered::test);
    }

    void restate() {
        scopes.forEach(this::log);
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            scopes.clear();
        } else if (kind == SessionStoreRecord.MASS_SCOPE) {
            scopes.computeIfAbsent(in.varint(), _ -> new TreeSet<>()).add(in.varint());
        }
    }

    private void log(long seq, Set<Long> accounts) {
        for (long account : accounts) {
            sessionStore.begin(SessionStoreRecord.MASS_SCOPE).varint(seq).varint(account);
            sessionStore.finish();
        }
    }
}
