package kestrel.client;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.Notice;
import org.jspecify.annotations.Nullable;

/**
 * Knows which pairs a breaker has paused, which their terms do not show. The shards' notices tell of each change, and funds
 * is asked about the pauses that began before the reports did, or in a gap.
 */
final class PauseWatch {
    /** Fills matter more than a pair's state, so they wait no longer than this. */
    static final long PATIENCE_NANOS = 2_000_000_000;

    private final BooleanSupplier hasBreakers;
    private final Supplier<CompletableFuture<Map<Integer, Long>>> askFunds;
    private final Set<Integer> paused = new HashSet<>(0);
    /** The pairs whose notices outrank funds' answer. They may be later, and if they are earlier, more will follow. */
    private final Set<Integer> told = new HashSet<>(0);

    private @Nullable CompletableFuture<Map<Integer, Long>> asked;
    private boolean knowsAll;
    private boolean hasWaited;
    private long waitEndsNanos = Long.MAX_VALUE;

    PauseWatch(BooleanSupplier hasBreakers, Supplier<CompletableFuture<Map<Integer, Long>>> askFunds) {
        this.hasBreakers = hasBreakers;
        this.askFunds = askFunds;
    }

    PairState stateOf(Pair pair) {
        return Phase.shown(pair, paused.contains(pair.id()));
    }

    /** Only at the start. What is held is fetched again, and a gap that caused a wait would then cause the next. */
    boolean holdsReports() {
        return !hasWaited && hasBreakers.getAsBoolean();
    }

    /** A gap waits too, or it would be told again when the news in it is fetched. */
    boolean holds(GatewayMessage message) {
        return switch (message) {
            case GatewayMessage.Gap _ -> holdsReports();
            case GatewayMessage.Notices entry ->
                holdsReports() && entry.events().stream().anyMatch(Notice.PairChanged.class::isInstance);
            default -> false;
        };
    }

    void onPhase(PhaseChange change) {
        // A pause runs on through a halt.
        if (change.kind() != PhaseChange.Kind.REFERENCE && change.kind() != PhaseChange.Kind.SUSPENDED) {
            told.add(change.pair());
            var _ = change.kind() == PhaseChange.Kind.BREAKER
                    ? paused.add(change.pair())
                    : paused.remove(change.pair());
        }
    }

    void onGap() {
        told.clear();
        asked = null;
        knowsAll = false;
    }

    /** For when the reports have begun. Returns whether their wait has just ended. */
    boolean step(long nowNanos) {
        if (knowsAll) {
            return false;
        }
        waitEndsNanos = Math.min(waitEndsNanos, nowNanos + PATIENCE_NANOS);
        if (asked == null || asked.isCompletedExceptionally()) {
            asked = hasBreakers.getAsBoolean() ? askFunds.get() : CompletableFuture.completedFuture(Map.of());
        }
        knowsAll = asked.state() == Future.State.SUCCESS;
        if (knowsAll) {
            paused.retainAll(told);
            asked.resultNow().keySet().stream()
                    .filter(pair -> !told.contains(pair))
                    .forEach(paused::add);
        }
        boolean ends = !hasWaited && (knowsAll || nowNanos >= waitEndsNanos);
        hasWaited |= ends;
        return ends;
    }
}
