package kestrel.pipeline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Serves a process's logs to their consumers, live and in replay. */
final class StreamServer implements Agent {
    /** Shared by the consumers that are behind, so that a storm of replays cannot hold up the live ones for long. */
    private static final int ENTRIES_PER_TURN = 1024;

    private static final int LEAST_ENTRIES = 24;

    private final Host host;
    private final Subscription.Scratch scratch =
            new Subscription.Scratch(new Entry(), new Encoder(), new ArrayDeque<>());
    private final Map<Link, Map<Integer, Subscription>> bySlot = new HashMap<>();
    private final List<Subscription> subscriptions = new ArrayList<>();
    private int behind;

    StreamServer(Host host, Mesh mesh) {
        this.host = host;
        mesh.on(MessageType.SUBSCRIBE, this::onSubscribe);
        mesh.on(MessageType.UNSUBSCRIBE, (from, message) -> cancel(slots(from).remove(message.count())));
        mesh.on(MessageType.CREDIT, (from, message) -> {
            Subscription subscription = slots(from).get(message.count());
            if (subscription != null) {
                subscription.grant(message.varint());
            }
        });
        mesh.on(MessageType.CHECK_CHAIN, (from, message) -> {
            Subscription subscription = slots(from).get(message.count());
            if (subscription != null && !subscription.isEnded()) {
                subscription.checkChain(Cursor.read(message));
            }
        });
        mesh.onLinkChange(link -> {
            slots(link).values().forEach(StreamServer::cancel);
            bySlot.remove(link);
        });
    }

    @Override
    public long step(long nowNanos) {
        int allowance = Math.max(LEAST_ENTRIES, ENTRIES_PER_TURN / Math.max(1, behind));
        long deadline = IDLE;
        boolean anyEnded = false;
        behind = 0;
        for (int i = 0; i < subscriptions.size(); i++) {
            Subscription subscription = subscriptions.get(i);
            long due = subscription.serve(nowNanos, allowance);
            behind += due <= nowNanos || subscription.isBehind() ? 1 : 0;
            anyEnded |= subscription.isEnded();
            deadline = Math.min(deadline, due);
        }
        if (anyEnded) {
            subscriptions.removeIf(Subscription::isEnded);
        }
        return deadline;
    }

    private void onSubscribe(Link from, Decoder message) {
        int slot = message.count();
        Subscription.Terms terms = Subscription.Terms.read(message);
        cancel(slots(from).remove(slot));
        Source source = host.source(terms.spec().service());
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null) {
            Subscription.sendEnd(from, slot, terms.serial(), StreamEnd.ABSENT);
            return;
        }
        Subscription subscription = new Subscription(host, scratch, from, slot, terms, source, log);
        slots(from).put(slot, subscription);
        subscriptions.add(subscription);
    }

    private Map<Integer, Subscription> slots(Link link) {
        return bySlot.computeIfAbsent(link, _ -> new HashMap<>());
    }

    private static void cancel(@Nullable Subscription subscription) {
        if (subscription != null) {
            subscription.cancel();
        }
    }
}
