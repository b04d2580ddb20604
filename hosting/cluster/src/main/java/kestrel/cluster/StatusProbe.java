package kestrel.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.PairState;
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

        /** If set, each process is asked for these first. */
        @Nullable
        Consumer<Vitals> onVitals;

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

    CompletableFuture<List<Vitals>> vitals(List<ProcessSpec> known, Collection<String> names, long patienceNanos) {
        List<Vitals> all = new ArrayList<>();
        CompletableFuture<Answers> answered = ask(known, names, patienceNanos);
        rounds.getLast().onVitals = all::add;
        return answered.thenApply(_ -> List.copyOf(all));
    }

    /** By name, the pairs that are in an auction, each with the end of its breaker's pause or zero. */
    CompletableFuture<Map<String, Long>> auctions(
            List<ProcessSpec> known, Collection<String> names, long patienceNanos) {
        Map<String, Long> auctions = new TreeMap<>();
        CompletableFuture<Answers> answered = ask(known, names, patienceNanos);
        rounds.getLast().onVitals = vitals -> vitals.all(Vital.PAIR_PAUSED_UNTIL_SECONDS)
                .forEach(pause -> auctions.merge(pause.label(), pause.value(), Math::max));
        return answered.thenApply(answers -> {
            Map<String, Long> all = new TreeMap<>(auctions);
            if (answers.venue != null) {
                answers.venue.listing().pairs().stream()
                        .filter(pair -> pair.state() == PairState.AUCTION)
                        .forEach(pair -> all.put(pair.name(), 0L));
            }
            return all;
        });
    }

    /** Makes one call of each process that is connected. The result has the answers that came in time. */
    <T> CompletableFuture<List<T>> call(
            Collection<String> names,
            MessageType type,
            Encoder question,
            Function<Decoder, T> reader,
            Duration patience) {
        List<CompletableFuture<Optional<T>>> answers = new ArrayList<>();
        for (String name : names) {
            CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
            inspector.call(
                    name,
                    type,
                    question,
                    reply -> answer.complete(Optional.ofNullable(reply).map(reader)));
            answers.add(answer.completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers.stream()
                        .flatMap(answer -> answer.join().stream())
                        .toList());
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
                Consumer<Vitals> onVitals = round.onVitals;
                if (onVitals != null) {
                    inspector.vitals(name, vitals -> Optional.ofNullable(vitals).ifPresent(onVitals));
                }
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
