package kestrel.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/** Asks many processes for their status at once, and waits a bounded time for those that do not answer. */
final class StatusProbe implements Agent {
    private static final long RETRY_NANOS = 10_000_000;

    /**
     * @param asked has the addresses that were asked, which follow the funds log
     * @param refusal why a process would not open a link, if none has answered
     */
    record Answers(
            Map<String, ProcessStatus> statuses,
            ClusterSpec asked,
            @Nullable Venue venue,
            @Nullable String refusal) {
        Answers and(Answers later) {
            Map<String, ProcessStatus> all = new HashMap<>(statuses);
            all.putAll(later.statuses);
            return new Answers(Map.copyOf(all), later.asked, later.venue, all.isEmpty() ? later.refusal : null);
        }
    }

    private static final class Round {
        final Set<String> unasked;
        final int wanted;
        final long deadlineNanos;
        final Map<String, ProcessStatus> statuses = new HashMap<>();
        final CompletableFuture<Answers> done = new CompletableFuture<>();

        Round(Collection<String> names, long deadlineNanos) {
            unasked = new HashSet<>(names);
            wanted = unasked.size();
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final Platform platform;
    private final Inspector inspector;
    private final List<Round> rounds = new ArrayList<>();

    StatusProbe(Platform platform, Inspector inspector) {
        this.platform = platform;
        this.inspector = inspector;
    }

    CompletableFuture<Answers> ask(List<ProcessSpec> known, Collection<String> names, long patienceNanos) {
        inspector.refile(known);
        rounds.add(new Round(names, platform.nanos() + patienceNanos));
        return rounds.getLast().done;
    }

    @Override
    public long step(long nowNanos) {
        rounds.removeIf(round -> advance(round, nowNanos));
        return Math.min(inspector.step(nowNanos), rounds.isEmpty() ? IDLE : nowNanos + RETRY_NANOS);
    }

    private boolean advance(Round round, long nowNanos) {
        for (String name : List.copyOf(round.unasked)) {
            if (inspector.isConnected(name)) {
                round.unasked.remove(name);
                inspector.status(name, status -> {
                    if (status == null) {
                        round.unasked.add(name);
                    } else {
                        round.statuses.put(name, status);
                    }
                });
            }
        }
        if (round.statuses.size() < round.wanted && nowNanos < round.deadlineNanos) {
            return false;
        }
        round.done.complete(new Answers(
                Map.copyOf(round.statuses),
                inspector.spec(),
                inspector.venue(),
                round.wanted > 0 && round.statuses.isEmpty() ? inspector.lastRefusal() : null));
        return true;
    }
}
