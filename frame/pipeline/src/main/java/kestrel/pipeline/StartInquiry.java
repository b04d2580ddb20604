package kestrel.pipeline;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import kestrel.log.Log;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/**
 * Finds where a log must start that has no mark of how far it was trimmed, as after an upgrade or a restore. Its first file
 * proves nothing, since earlier ones may have been lost.
 */
final class StartInquiry {
    private static final long RETRY_NANOS = 100_000_000;

    private final Host host;
    private final Store<?> store;
    private final Log log;
    private final Map<String, Long> heldFrom = new HashMap<>();
    private final Set<String> asked = new HashSet<>();
    private long askAt;

    StartInquiry(Host host, Store<?> store, Log log) {
        this.host = host;
        this.store = store;
        this.log = log;
    }

    /** Its first file's start, if every consumer is past that. Failing that, the earliest of any replica, once all have said. */
    OptionalLong step(long nowNanos) {
        if (nowNanos < askAt) {
            return OptionalLong.empty();
        }
        askAt = nowNanos + RETRY_NANOS;
        if (store.retention.pinned() >= log.start()) {
            return OptionalLong.of(log.start());
        }
        List<String> peers = store.peers();
        peers.forEach(this::ask);
        return heldFrom.keySet().containsAll(peers)
                ? OptionalLong.of(heldFrom.values().stream().reduce(log.start(), Math::min))
                : OptionalLong.empty();
    }

    private void ask(String peer) {
        if (!heldFrom.containsKey(peer) && asked.add(peer)) {
            Encoder question = new Encoder().text(store.service()).varint(log.start());
            host.mesh().link(peer).call(MessageType.ASK_START, question, answer -> {
                asked.remove(peer);
                if (answer != null && answer.hasRemaining()) {
                    heldFrom.put(peer, answer.varint());
                }
            });
        }
    }
}
