package kestrel.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.RemoteSessionStore;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * One try at finding a session's store. A new session whose accounts share a partition is stored there, so that it needs no other.
 * Accounts can change, so the partition that its name picks has the session store or else a <em>redirect</em> to it. That is written first, once
 * the Logon has been found good, and never dropped. So a session has one session store, and wherever one is found, it is the right one.
 */
final class SessionStoreSearch {
    /** How long a new session waits for its accounts' partition, before it is stored by its name. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final SessionContext context;
    private final Client keeper;
    private final Logon logon;
    private final Consumer<@Nullable RemoteSessionStore> sequel;

    private int awaited;
    private boolean over;
    /** Writes the redirect that the session store which was found still lacks. */
    private @Nullable Supplier<CompletableFuture<?>> pointing;

    /** The sequel gets a view of the session store, which may be empty, or null if another try is needed. */
    SessionStoreSearch(
            SessionContext context, Client keeper, Logon logon, Consumer<@Nullable RemoteSessionStore> sequel) {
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
                // An added partition has outdated copies of its parent's session stores.
                .map(listing::founder)
                .distinct()
                .toArray();
        awaited = byName;
        if (ofAccounts.length != 1 || ofAccounts[0] == byName) {
            then(open(byName), this::follow);
            return;
        }
        CompletableFuture<Answer<RemoteSessionStore>> atHome = Answer.ofRead(open(ofAccounts[0]));
        context.then(atHome, answer -> {
            if (answer.value() != null && answer.value().end() > 0) {
                finish(answer.value());
            }
        });
        then(open(byName), named -> {
            // Only this partition can say that a session which goes on with its numbers has expired.
            if (named.mayBecomeRedirect() && (logon.seq() == 1 || !named.keyHasLostSessionStores())) {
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

    private void follow(RemoteSessionStore named) {
        if (!named.isRedirect()) {
            finish(named);
            return;
        }
        then(named.readRedirect(), partition -> {
            awaited = partition;
            then(open(partition), sessionStore -> finish(sessionStore.behind(named)));
        });
    }

    private void pointIfThere(RemoteSessionStore named, CompletableFuture<Answer<RemoteSessionStore>> atHome) {
        context.after(PATIENCE, () -> atHome.complete(new Answer<>(null, Reason.SHARD_RECOVERING)));
        context.then(atHome, answer -> {
            RemoteSessionStore home = answer.value();
            if (answer.denial() == Reason.FORBIDDEN) {
                finish(null);
            } else if (home == null || (home.end() == 0 && !home.mayBecomeRedirect())) {
                // It is away, or short of room and so might refuse the session behind its redirect.
                finish(named);
            } else if (!over) {
                pointing = () -> named.pointTo(home);
                finish(home.behind(named));
            }
        });
    }

    private CompletableFuture<RemoteSessionStore> open(int partition) {
        return keeper.openSessionStore(partition, logon.name(), context.sessionStorePass());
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

    private void finish(@Nullable RemoteSessionStore sessionStore) {
        if (!over) {
            over = true;
            sequel.accept(sessionStore);
        }
    }
}
