package kestrel.replication.site;

import java.util.Map;
import java.util.TreeMap;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * The exchange of progress among the three members of a standby site, which has no leader until it is promoted. From it
 * each works out the local commit, which is what two of them have synced, and learns when a promotion has begun.
 */
final class StandbyPeers {
    private static final long REPEAT_NANOS = 100_000_000;

    enum Stance {
        FOLLOWS,
        /** It knows of a forced promotion, and grants no more leases. */
        REFUSES,
        /** It follows no more, and takes part in its own site's consensus. */
        HAS_JOINED
    }

    /** @param synced zero from a member whose syncs do not count yet */
    record Word(Stance stance, long synced, long commit) {
        static final Word JOINED = new Word(Stance.HAS_JOINED, 0, 0);
    }

    private final Group group;
    private final Map<Integer, Word> heard = new TreeMap<>();
    private @Nullable Word told;
    private long tellAt;

    StandbyPeers(Group group) {
        this.group = group;
        group.host.mesh().on(MessageType.STANDBY_WORD, (from, message) -> {
            if (group.incarnations.isDisplaced(from)) {
                return;
            }
            Word word = new Word(message.code(Stance.values()), message.varint(), message.varint());
            heard.put(group.indexOf(from), word);
            if (Word.JOINED.equals(told) && word.stance != Stance.HAS_JOINED) {
                send(from, Word.JOINED);
            }
        });
    }

    void tell(Word own, long nowNanos) {
        if (!own.equals(told) || nowNanos >= tellAt) {
            told = own;
            tellAt = nowNanos + REPEAT_NANOS;
            group.peers.forEach(peer -> send(peer.link(), own));
        }
    }

    /** Since this process started. */
    boolean haveBothSpoken() {
        return heard.size() == group.peers.size();
    }

    boolean any(Stance stance) {
        return heard.values().stream().anyMatch(word -> word.stance == stance);
    }

    /** The end of what two members are known to have synced. */
    long commit(long ownSynced) {
        long commit = 0;
        for (Word word : heard.values()) {
            commit = Math.max(commit, Math.max(word.commit, Math.min(word.synced, ownSynced)));
        }
        return commit;
    }

    private static void send(Link link, Word word) {
        link.begin(MessageType.STANDBY_WORD)
                .code(word.stance)
                .varint(word.synced)
                .varint(word.commit);
        link.send();
    }
}
