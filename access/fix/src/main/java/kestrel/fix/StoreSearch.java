package kestrel.fix;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.RemoteTape;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;

/**
 * Finds the funds partition that stores a session. A new one is stored with its accounts, so that no other partition's outage stops
 * it. It then stays there for good, though a later Logon may name other accounts. So the other partitions are asked as well, and
 * each is told where it is.
 */
final class StoreSearch {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final SessionContext context;
    private final Client keeper;
    private final Logon logon;
    /** Those of the Logon's accounts. */
    private final List<Integer> founders;

    private final int home;
    /** By partition, starting with the home. */
    private final Map<Integer, CompletableFuture<RemoteTape>> answers = new LinkedHashMap<>();

    private boolean isDecided;

    final CompletableFuture<RemoteTape> found = new CompletableFuture<>();

    StoreSearch(SessionContext context, Client keeper, Logon logon, Listing listing) {
        this.context = context;
        this.keeper = keeper;
        this.logon = logon;
        founders = founders(logon.accounts(), listing);
        // Releases up to 0.5.0 went by the name alone, which still spreads the sessions that have accounts everywhere.
        home = founders.get(Math.floorMod(logon.name(), founders.size()));
        for (int i = 0; i < listing.firstPartitions(); i++) {
            int partition = (home + i) % listing.firstPartitions();
            answers.put(partition, keeper.openTape(partition, logon.name(), context.tapePass()));
        }
        answers.values().forEach(answer -> {
            var _ = answer.whenComplete((_, _) -> decide(false));
        });
    }

    private static List<Integer> founders(Accounts accounts, Listing listing) {
        return IntStream.range(0, listing.partitions())
                .filter(partition -> accounts.isEmpty() || accounts.mayBeIn(partition, listing))
                .mapToObj(listing::founder)
                .distinct()
                .toList();
    }

    /**
     * For a search that has taken long. A session that says it is new may go on without the partitions that are away. A reset does not
     * say so. Returns whether it cannot do without one of them.
     */
    boolean isStuck() {
        decide(logon.seq() == 1 && !logon.reset());
        return !isDecided
                && answers.entrySet().stream()
                        .anyMatch(answer -> !answer.getValue().isDone() && keeper.isAway(answer.getKey()));
    }

    private void decide(boolean skipsAbsent) {
        if (isDecided) {
            return;
        }
        boolean waits = false;
        for (Map.Entry<Integer, CompletableFuture<RemoteTape>> each : answers.entrySet()) {
            CompletableFuture<RemoteTape> answer = each.getValue();
            if (answer.isCompletedExceptionally()) {
                isDecided = true;
                found.completeExceptionally(answer.exceptionNow());
                return;
            } else if (answer.isDone() && answer.resultNow().exists()) {
                choose(answer.resultNow());
                return;
            } else if (!answer.isDone() && each.getKey() == home) {
                return;
            }
            waits |= !answer.isDone() && !(skipsAbsent && maySkip(each.getKey()));
        }
        if (!waits) {
            choose(Objects.requireNonNull(answers.get(home)).resultNow());
        }
    }

    /**
     * A session may have begun there while those that answer now were away. Its accounts were in none of them, so as long as this one
     * has none there, it is owed none of that one's reports.
     */
    private boolean maySkip(int partition) {
        return keeper.isAway(partition)
                && !founders.contains(partition)
                && answers.values().stream()
                        .noneMatch(answer -> answer.state() == Future.State.SUCCESS
                                && answer.resultNow().mayBeIn(partition));
    }

    /** A new tape is made only once the partitions that have answered know of it. The others are told when they are back. */
    private void choose(RemoteTape tape) {
        isDecided = true;
        CompletableFuture<RemoteTape> known = CompletableFuture.completedFuture(tape);
        for (Map.Entry<Integer, CompletableFuture<RemoteTape>> each : answers.entrySet()) {
            if (each.getKey() != tape.partition()) {
                CompletableFuture<Void> told = new CompletableFuture<>();
                tell(each.getKey(), tape, told);
                known = !tape.exists() && each.getValue().isDone() ? known.thenCombine(told, (_, _) -> tape) : known;
            }
        }
        var _ = known.thenAccept(found::complete);
    }

    /** Tries for as long as the session lasts. */
    private void tell(int partition, RemoteTape tape, CompletableFuture<Void> told) {
        context.then(tape.noteIn(partition, context.tapePass()).handle((_, failure) -> failure == null), noted -> {
            if (noted) {
                told.complete(null);
            } else {
                context.after(RETRY_DELAY, () -> tell(partition, tape, told));
            }
        });
    }
}
