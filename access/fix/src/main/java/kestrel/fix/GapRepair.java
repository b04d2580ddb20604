package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.client.Report;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Tells a session of a gap, and afterwards makes its table agree with the venue's open orders. Reports go on meanwhile.
 * The orders are listed between two syncs, so each is either as listed, or has had an event that says how it is.
 */
final class GapRepair {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final VenueSession venue;
    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final OrderTable orders;
    private @Nullable Attempt attempt;

    private static final class Attempt {
        final Map<OrderTable.Id, OpenOrder> listed = new HashMap<>();
        final Set<OrderTable.Id> touched = new HashSet<>();
        final Map<QuotedPairs.Key, Set<QuotedPairs.Level>> ladders = new HashMap<>();
        final Map<QuotedPairs.Key, Long> lastQuotes = new HashMap<>();
        final CompletableFuture<Void> ownersKnown = new CompletableFuture<>();
        Runnable dropDecided = () -> {};
        boolean listing;
    }

    GapRepair(VenueSession venue, SessionContext context, Logon logon, MessageStore store) {
        this.venue = venue;
        this.context = context;
        this.logon = logon;
        this.store = store;
        orders = store.orders;
    }

    void onGap() {
        if (!store.tableState().isGap()) {
            store.send(StatusMessages.news(
                    StatusMessages.GAP,
                    "the logs no longer reach back to the last report; only the fills since then follow"));
        }
        store.setTableState(TableState.GAP);
        orders.doubtTerms();
        store.quoted.assumeOwn();
        store.quoted.doubt(_ -> true);
        // A gap in each shard comes at once, and needs only one repair.
        if (attempt == null || attempt.listing) {
            start();
        }
    }

    /** Starts again, if there is anything to repair. */
    void start() {
        if (store.tableState() == TableState.EXACT && !store.quoted.hasUncounted(logon.accounts())) {
            attempt = null;
            return;
        }
        Client client = venue.client();
        Attempt next = new Attempt();
        next.dropDecided = store.markSent(logon.accounts());
        attempt = next;
        step(next, readLastQuotes(next).thenCompose(_ -> client.sync()), () -> {
            next.lastQuotes.forEach(store.quoted::onLastQuote);
            next.ownersKnown.complete(null);
            next.listing = true;
            store.quoted.startListing();
            CompletableFuture<Void> listed = client.listOrders(order -> {
                store.quoted.collect(order, next.ladders);
                if (store.tableState() != TableState.EXACT
                        && logon.accounts().contains(order.account())
                        && !order.level()
                        && next.listed.size() <= OrderTable.MAX_ORDERS) {
                    next.listed.put(new OrderTable.Id(order.account(), order.clientOrderId()), order);
                }
            });
            step(next, listed.thenCompose(_ -> client.sync()), () -> finish(next));
        });
    }

    /** Completes once the ladders that were taken over unseen are no longer the session's, unless this attempt is given up. */
    CompletableFuture<Void> whenOwnersKnown() {
        return attempt == null || !store.quoted.hasUncounted(logon.accounts())
                ? CompletableFuture.completedFuture(null)
                : attempt.ownersKnown;
    }

    void onEvent(Report event) {
        if (attempt != null && attempt.listing && event.side != null) {
            attempt.touched.add(new OrderTable.Id(event.account, event.clientOrderId));
        }
    }

    /** Also of the pairs that are not in doubt yet, as a gap may still join this attempt. */
    private CompletableFuture<Void> readLastQuotes(Attempt into) {
        return CompletableFuture.allOf(store.quoted
                .inUse()
                .filter(key -> logon.accounts().contains(key.account()))
                .map(key -> venue.client()
                        .lastQuoteNumber(key.account(), key.pair())
                        .thenAccept(number -> into.lastQuotes.put(key, number)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The calls fail while a shard is down, which must not end the session. */
    private void step(Attempt of, CompletableFuture<Void> call, Runnable sequel) {
        venue.then(call.handle((_, failure) -> failure == null), succeeded -> {
            if (of.equals(attempt) && succeeded) {
                sequel.run();
            } else if (of.equals(attempt)) {
                step(of, venue.pause(RETRY_DELAY), this::start);
            }
        });
    }

    private void finish(Attempt done) {
        attempt = null;
        store.quoted.onListed(done.ladders, logon.accounts());
        if (store.tableState() == TableState.EXACT) {
            return;
        } else if (done.listed.size() > OrderTable.MAX_ORDERS) {
            context.logOut(FreshStart.TOO_MANY);
            return;
        }
        orders.removeOrders(id ->
                logon.accounts().contains(id.account()) && !done.listed.containsKey(id) && !done.touched.contains(id));
        done.listed.forEach((id, order) -> {
            if (!done.touched.contains(id)) {
                update(order);
            }
        });
        done.dropDecided.run();
        if (store.tableState().isGap()) {
            store.send(StatusMessages.news(
                    StatusMessages.GAP_CLOSED, "every fill has been sent; ask for the status of open orders"));
        }
        store.setTableState(TableState.EXACT);
    }

    private void update(OpenOrder order) {
        int row = orders.find(order.account(), order.clientOrderId(), order.pair());
        boolean wanted = logon.isDropCopy()
                ? FreshStart.isFollowedByCopy(order)
                : store.orders.isSent(order.account(), order.clientOrderId());
        if (row != NONE || wanted) {
            orders.putListed(order, 0);
        }
    }
}
