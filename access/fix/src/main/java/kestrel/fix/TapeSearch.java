package kestrel.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.RemoteTape;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * One try at finding a session's tape. A new session whose accounts share a partition is stored there, so that it needs no other.
 * Accounts can change, so the partition that its name picks has the tape or else a <em>signpost</em> to it. That is written first, once
 * the Logon has been found good, and never dropped. So a session has one tape, and wherever one is found, it is the right one.
 */
final class TapeSearch {
    /** How long a new session waits for its accounts' partition, before it is stored by its name. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final SessionContext context;
    private final Client keeper;
    private final Logon logon;
    private final Consumer<@Nullable RemoteTape> sequel;

    private int awaited;
    private boolean over;
    /** Writes the signpost that the tape which was found still lacks. */
    private @Nullable Supplier<CompletableFuture<?>> pointing;

    /** The sequel gets a view of the tape, which may be empty, or null if another try is needed. */
    TapeSearch(SessionContext context, Client keeper, Logon logon, Consumer<@Nullable RemoteTape> sequel) {
        this.context = context;
        this.keeper = keeper;
        this.logon = logon;
        this.sequel = sequel;
    }

    void start() {
        Listing listing = context.markets().listing();
        int byName = Math.floorMod(logon.name(), listing.firstPartitions());
        int[] ofAccounts = IntStream.range(0, listing.partitions())
                .filter(partition -> logon.accounts().mayBeIn(partition, listing))
                // An added partition has outdated copies of its parent's tapes.
                .map(listing::founder)
                .distinct()
                .toArray();
        awaited = byName;
        if (ofAccounts.length != 1 || ofAccounts[0] == byName) {
            then(open(byName), this::follow);
            return;
        }
        CompletableFuture<Answer<RemoteTape>> atHome = Answer.ofRead(open(ofAccounts[0]));
        context.then(atHome, answer -> {
            if (answer.value() != null && answer.value().end() > 0) {
                finish(answer.value());
            }
        });
        then(open(byName), named -> {
            // Only this partition can say that a session which goes on with its numbers has expired.
            if (named.mayBecomeSignpost() && (logon.seq() == 1 || !named.keyHasLostTapes())) {
                pointIfThere(named, atHome.copy());
            } else {
                follow(named);
            }
        });
    }

    /** Makes the place that was found the session's for good. If that needs another try, the search's sequel runs again in place of this one. */
    void settle(Runnable settled) {
        if (pointing == null) {
            settled.run();
            return;
        }
        over = false;
        then(pointing.get(), _ -> {
            over = true;
            settled.run();
        });
    }

    boolean awaitsAbsentPartition() {
        return !over && keeper.isAway(awaited);
    }

    private void follow(RemoteTape named) {
        if (!named.isSignpost()) {
            finish(named);
            return;
        }
        then(named.readSignpost(), partition -> {
            awaited = partition;
            then(open(partition), tape -> finish(tape.behind(named)));
        });
    }

    private void pointIfThere(RemoteTape named, CompletableFuture<Answer<RemoteTape>> atHome) {
        context.after(PATIENCE, () -> atHome.complete(new Answer<>(null, Reason.SHARD_RECOVERING)));
        context.then(atHome, answer -> {
            RemoteTape home = answer.value();
            if (answer.denial() == Reason.FORBIDDEN) {
                finish(null);
            } else if (home == null || (home.end() == 0 && !home.mayBecomeSignpost())) {
                // It is away, or short of room and so might refuse the session behind its signpost.
                finish(named);
            } else if (!over) {
                pointing = () -> named.pointTo(home);
                finish(home.behind(named));
            }
        });
    }

    private CompletableFuture<RemoteTape> open(int partition) {
        return keeper.openTape(partition, logon.name(), context.tapePass());
    }

    /** The session ends if another connection has come between, since that may be the later one. */
    private <V> void then(CompletableFuture<V> call, Consumer<V> next) {
        context.then(Answer.ofRead(call), answer -> {
            if (over) {
                return;
            }
            if (answer.value() != null) {
                next.accept(answer.value());
            } else if (answer.denial() == Reason.STALE) {
                context.abort();
            } else {
                finish(null);
            }
        });
    }

    private void finish(@Nullable RemoteTape tape) {
        if (!over) {
            over = true;
            sequel.accept(tape);
        }
    }
}
