package kestrel.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import kestrel.protocol.Listing;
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
    private final Supplier<CompletableFuture<Map<Integer, Long>>> askFunds;
    private final Map<Integer, Boolean> pausedByPair = new HashMap<>(0);

    private @Nullable CompletableFuture<Map<Integer, Long>> asked;
    private boolean knowsAll;

    PauseWatch(Supplier<CompletableFuture<Map<Integer, Long>>> askFunds) {
        this.askFunds = askFunds;
    }

    PairState stateOf(Pair pair) {
        return Phase.shown(pair, pausedByPair.getOrDefault(pair.id(), false));
    }

    /** Whether the state of each pair that the entry has news of is known. */
    boolean canTell(GatewayMessage.Notices entry, Listing listing) {
        return knowsAll
                || !listing.hasBreakers()
                || entry.events().stream()
                        .noneMatch(event -> event instanceof Notice.PairChanged changed
                                && !pausedByPair.containsKey(changed.pair().id()));
    }

    void onPhase(PhaseChange change) {
        if (change.kind() != PhaseChange.Kind.REFERENCE) {
            pausedByPair.put(
                    change.pair(),
                    change.kind() == PhaseChange.Kind.BREAKER || change.kind() == PhaseChange.Kind.SUSPENDED);
        }
    }

    void onGap() {
        pausedByPair.clear();
        asked = null;
        knowsAll = false;
    }

    /** For when the reports have begun. Returns whether it has just come to know all. */
    boolean step(Listing listing) {
        if (knowsAll) {
            return false;
        }
        if (asked == null || asked.isCompletedExceptionally()) {
            asked = listing.hasBreakers() ? askFunds.get() : CompletableFuture.completedFuture(Map.of());
        }
        knowsAll = asked.state() == Future.State.SUCCESS;
        if (knowsAll) {
            // A notice may be later than the answer. If it is earlier, more will follow.
            asked.resultNow().keySet().forEach(pair -> pausedByPair.putIfAbsent(pair, true));
        }
        return knowsAll;
    }
}
