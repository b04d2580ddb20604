package kestrel.console;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.site.SiteStatus;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import org.jspecify.annotations.Nullable;

/**
 * Asks every process for its figures, on a thread of its own. However many people watch, the processes are asked about
 * once a second, and while nobody does there are no links to them. Safe from any thread.
 */
final class Watcher {
    private static final long SHARED_NANOS = 800_000_000;
    private static final long PATIENCE_NANOS = 600_000_000;
    private static final long DIAL_NANOS = 1_500_000_000;
    private static final long DIAL_POLL_NANOS = 20_000_000;
    private static final long PULSE_NANOS = 100_000_000;
    private static final long STALL_NANOS = 500_000_000;
    private static final long UNWATCHED_NANOS = 30_000_000_000L;

    private final Supplier<ClusterSpec> spec;
    private @Nullable LoopThread thread;
    private @Nullable Asker asker;
    private CompletableFuture<StatusPoll> latest = new CompletableFuture<>();
    private long latestNanos;
    private volatile @Nullable Venue venue;

    Watcher(Supplier<ClusterSpec> spec) {
        this.spec = spec;
    }

    /** As funds members had told it by the last round. A gateway that has never opened gives its APIs none. */
    Optional<Venue> venue() {
        return Optional.ofNullable(venue);
    }

    synchronized CompletableFuture<StatusPoll> look() {
        if (thread != null && (!latest.isDone() || System.nanoTime() - latestNanos < SHARED_NANOS)) {
            return latest;
        }
        if (thread == null || asker == null) {
            CompletableFuture<Asker> made = new CompletableFuture<>();
            thread = LoopThread.start("console", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
                made.complete(new Asker(platform));
                return made.join();
            });
            asker = made.join();
            var _ = thread.ended().whenCompleteAsync((_, failure) -> onEnded(failure));
        }
        CompletableFuture<StatusPoll> round = new CompletableFuture<>();
        Asker running = asker;
        thread.post(() -> running.wanted = round);
        latest = round;
        latestNanos = System.nanoTime();
        return round;
    }

    /** Watching must not stop a gateway, so the viewer gets the failure and the next look starts afresh. */
    private synchronized void onEnded(@Nullable Throwable failure) {
        thread = null;
        latest.completeExceptionally(new IllegalStateException("the console's thread has stopped", failure));
    }

    private final class Asker implements Agent {
        private final Platform platform;
        private @Nullable Inspector inspector;
        private @Nullable CompletableFuture<StatusPoll> wanted;
        private @Nullable StatusPoll open;
        private long dialledNanos;
        private long askedNanos;
        private long steppedNanos;

        Asker(Platform platform) {
            this.platform = platform;
        }

        @Override
        public long step(long nowNanos) {
            // After a pause of this process, links that have timed out and answers that are unread say nothing of the
            // others.
            boolean stalled = nowNanos - steppedNanos > STALL_NANOS;
            if (inspector != null && (stalled || (wanted == null && nowNanos - askedNanos > UNWATCHED_NANOS))) {
                inspector.close();
                inspector = null;
                open = null;
            }
            if (inspector == null && wanted != null) {
                inspector = new Inspector(platform, spec.get());
                dialledNanos = nowNanos;
            }
            steppedNanos = platform.nanos();
            if (inspector == null) {
                return IDLE;
            }
            long due = wanted == null ? IDLE : advance(inspector, wanted, nowNanos);
            return Math.min(Math.min(due, nowNanos + PULSE_NANOS), inspector.step(nowNanos));
        }

        /** A link answers in order, so these come before the figures that are asked for next. */
        private static Map<String, SiteStatus> askOfStandby(Inspector links) {
            Map<String, SiteStatus> sites = new HashMap<>();
            Venue known = links.venue();
            for (ProcessSpec process : links.spec().processes()) {
                if (process.role() == Role.FUNDS
                        && known != null
                        && known.sites().hasStandby()) {
                    links.call(process.name(), MessageType.ASK_SITES, new Encoder(0), answer -> {
                        SiteStatus status = answer == null ? null : SiteStatus.read(answer);
                        if (status != null) {
                            sites.put(process.name(), status);
                        }
                    });
                }
            }
            return sites;
        }

        private long advance(Inspector links, CompletableFuture<StatusPoll> result, long nowNanos) {
            if (open == null) {
                List<ProcessSpec> processes = links.spec().processes();
                Set<String> connected = new HashSet<>();
                processes.stream()
                        .map(ProcessSpec::name)
                        .filter(links::isConnected)
                        .forEach(connected::add);
                boolean dialling = connected.size() < processes.size() || links.venue() == null;
                if (dialling && nowNanos - dialledNanos < DIAL_NANOS) {
                    return nowNanos + DIAL_POLL_NANOS;
                }
                Map<String, Vitals> answers = new HashMap<>();
                Map<String, SiteStatus> sites = askOfStandby(links);
                for (String name : List.copyOf(connected)) {
                    links.vitals(name, vitals -> {
                        if (vitals == null) {
                            connected.remove(name);
                        } else {
                            answers.put(name, vitals);
                        }
                    });
                }
                askedNanos = nowNanos;
                open = new StatusPoll(nowNanos / 1_000_000, processes, connected, answers, sites);
            }
            if (!open.answers().keySet().containsAll(open.connected()) && nowNanos < askedNanos + PATIENCE_NANOS) {
                return askedNanos + PATIENCE_NANOS;
            }
            StatusPoll done = new StatusPoll(
                    open.askedMillis(),
                    open.processes(),
                    Set.copyOf(open.connected()),
                    Map.copyOf(open.answers()),
                    Map.copyOf(open.sites()));
            open = null;
            wanted = null;
            venue = links.venue();
            result.complete(done);
            return IDLE;
        }
    }
}
