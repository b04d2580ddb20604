package kestrel.pipeline.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Serves a process's logs to their consumers, live and in replay. */
public final class StreamServer implements Agent {
    private static final long LONGEST_REST_NANOS = 5_000_000;

    private final Host host;
    private final Subscription.Scratch scratch =
            new Subscription.Scratch(new Entry(), new Encoder(), new ArrayDeque<>());
    private final Map<Link, Map<Integer, Subscription>> bySlot = new HashMap<>();
    private final List<Subscription> prompt = new ArrayList<>();
    private final List<Subscription> others = new ArrayList<>();
    /** Of those that are still behind in this turn, the furthest along of each interest. */
    private final Map<Subscription.Interest, Subscription> behind = new LinkedHashMap<>();

    private long replays;
    /** Of those met in this turn that want a replay, the one that has waited longest. */
    private @Nullable Subscription nextReplay;

    /** While clients wait for this process, it rests after each piece of a search for as long as that took. */
    private long replayAt = Long.MIN_VALUE;

    private final Set<Source> awaited = Collections.newSetFromMap(new IdentityHashMap<>());
    private boolean anyEnded;

    public StreamServer(Host host, Mesh mesh) {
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
        long deadline = serve(prompt, nowNanos);
        host.mesh().flush();
        deadline = Math.min(deadline, Math.min(serve(others, nowNanos), replayNext(nowNanos)));
        if (!behind.isEmpty()) {
            behind.values().forEach(subscription -> subscription.keepUp(nowNanos));
            behind.clear();
        }
        if (anyEnded) {
            anyEnded = false;
            prompt.removeIf(Subscription::isEnded);
            others.removeIf(Subscription::isEnded);
            awaited.clear();
            prompt.forEach(subscription -> awaited.add(subscription.source()));
        }
        return deadline;
    }

    private long serve(List<Subscription> subscriptions, long nowNanos) {
        long deadline = IDLE;
        for (int i = 0; i < subscriptions.size(); i++) {
            Subscription subscription = subscriptions.get(i);
            long before = subscription.position();
            boolean isBehind = subscription.wantsReplay(nowNanos);
            if (isBehind) {
                if (nextReplay == null || subscription.lastReplay < nextReplay.lastReplay) {
                    nextReplay = subscription;
                }
                deadline = Math.min(deadline, Math.max(nowNanos, replayAt));
            } else {
                long due = subscription.serve(nowNanos);
                isBehind = due <= nowNanos;
                deadline = Math.min(deadline, due);
            }
            subscription.reckon(isBehind, before, nowNanos);
            if (isBehind) {
                behind.merge(subscription.interest, subscription, (a, b) -> b.position() > a.position() ? b : a);
            }
            anyEnded |= subscription.isEnded();
        }
        return deadline;
    }

    /** Beyond their {@link Arrears}, replays take turns, one a turn. So a storm of them holds up live consumers little, and still sends full messages. */
    private long replayNext(long nowNanos) {
        Subscription next = nextReplay;
        nextReplay = null;
        if (next == null || nowNanos < replayAt) {
            return IDLE;
        }
        next.lastReplay = ++replays;
        return replay(next, nowNanos);
    }

    private long replay(Subscription subscription, long nowNanos) {
        if (!subscription.isSearch() || awaited.isEmpty()) {
            return subscription.serve(nowNanos);
        }
        // A thread that never sleeps loses its claim to go first, and on a full host takes turns with all others.
        long startNanos = host.platform().nanos();
        long due = subscription.serve(nowNanos);
        long endNanos = host.platform().nanos();
        replayAt = endNanos + Math.min(endNanos - startNanos, LONGEST_REST_NANOS);
        return due;
    }

    public boolean isAnyAwaited() {
        return !awaited.isEmpty();
    }

    public boolean isAwaited(Source source) {
        return awaited.contains(source);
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
        (subscription.isPrompt() ? prompt : others).add(subscription);
        if (subscription.isPrompt()) {
            awaited.add(source);
        }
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
